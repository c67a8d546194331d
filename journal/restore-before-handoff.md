# A restore to before a handoff lost every record

Found by a model tester.

## How it showed

Twelve of 13 peers were restored from a snapshot that preceded one restart of a member. Each shard that had been handed off since refused all requests. After `abandon-shards` it was empty, although all 9 members had consistent shares.

## Cause

The restored authorities fetched the lost epochs, so the active configuration was later than that of the stores. No member had its manifest, and the substitute was empty.

## Fix

A peer that lacks an abandoned configuration's manifest asks the members for the latest one that they have installed. If 5 supply the same, the substitute lists its versions as pending, with its configuration as an awaited source. The ordinary merge then takes that configuration's seals and dealings. The abandoned configuration is closed, so the records are readable but stay unconfirmed.

Making restored authorities fork the log was not chosen: every unrestored volunteer would then be on a lost branch.

## Test

`snapshot_from_before_handoffs_is_readable_after_an_abandonment`, in virtual time. The rule is not model-checked; it confirms nothing.

## Cost

Two new messages. Members also store the manifest of configuration 0.

## Still open

[Salvage](rejoin-erased-records.md) covers other holders, and an unrestored member with the active manifest. A configuration 0 that an earlier build installed has no stored manifest, and is not used.
