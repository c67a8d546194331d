# One peer in a crash loop stopped the handoffs of its shards

Found by a model tester on real processes.

## How it showed

A storage peer was killed after each announcement, and started 3 s later. Three other peers then failed, 25 s apart. After 95 s, 9 of 16 shards had made no handoff, and 7 of 10 reads were refused.

## Cause

Each announcement changes the peer's incarnation, and so the target committee. That restarted the coordinator, its 8 s timeout for offers and the delays of takeovers. The peer was never silent for long enough to be removed.

## Fix

A shard counts the restarts of each target member while a handoff is due. From the second, a coordinator proposes to skip that peer at once, and the peer's restarts delay no takeover.
Dealers and signers still probe it themselves, so the rule gives a faulty coordinator nothing.

Keeping the coordinator's start time across restarts was rejected: the timeout would expire before any honest member had made its new offer.

## Test

`shard_replaces_a_failed_member_while_another_is_in_a_crash_loop`.

## Cost

A healthy peer that restarts twice during one handoff delays it by up to 8 s. A looping peer that lives long enough to answer a probe is not skipped, and only the directory's limit on statements ends its restarts.
