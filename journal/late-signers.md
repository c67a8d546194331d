# A signer that missed an activation never sealed it

Found by a model tester.

## How it showed

All 13 peers were killed during a handoff, and 3 started 40 s after the others. With every disk intact, 1 to 5 of 16 shards stayed unconfirmed through further handoffs.

## Cause

A signer stores only the manifest and its shares, and installed them only while that configuration was active. One that was down from that activation until after the next had no tenure, so it neither sealed nor dealt. The configuration kept 6 seals of restarted members. If instead a record waited for its fifth dealer, the signer's erasure kept only installed records, and so dropped the share.

## Fix

A member adds to its status the configurations that await the requester, but that the requester cannot seal, each with the sharings that lack dealers. After 5 equal descriptions the signer installs the stored proposal with those seats and the most of those sharings. It acts on no such status before that. The code is `handoff/late_signer.rs`.

| Not chosen | Because |
|---|---|
| The activated hash in later manifests | It changes the stored format, and the manifests of stuck shards lack it |
| Dealing every stored proposal | Two proposals of a full shard exceed the size of a dealing |
| A field in `Status` | It would have changed the wire format, which another fix has since changed. A separate message could be lost, and the erasure would then come first |

The choice of proposal cannot make the seal wrong, because the signer never served. A damaged store that did serve, and lost its tenure, is recognised by any other row. If damage leaves exactly the 2 rows of a losing proposal, the member counts as one rolled-back disk.

No stored format changes, so stuck shards recover. Shares that an earlier build dropped are gone.

## Tests

The scenarios `late-signers` and `late-dealer`, both with competing proposals, and `store_that_lost_its_tenure_has_no_uninstalled_proposal`.

## Cost

One further handoff after the return. A status to such a signer grows by 32 bytes for each waiting record.
