# One peer in a crash loop blocked large writes

Found by a model tester.

## How it showed

A storage peer was killed 1 s after each start. A 2 MB overwrite had not ended after 120 s, and each of the peer's shards had had 40 handoffs.

## Cause

Each announcement changed the target seats, which allowed a handoff at once. A handoff drops staged versions, so the client started again.

## Fix

Each member remembers the last 2 members that handoffs seated again after a restart. A handoff that only does so once more waits for the serving period, which doubles up to 160 s. It does not wait if the shard would otherwise lack a quorum. A rolling restart changes a different member each time, and is not delayed.

Excluding such a peer from placement was not chosen, because stored blocks would derive other epochs.

## Test

`restarts_of_one_member_cause_no_more_handoffs_than_its_requests`, in the simulator.

## Cost

After a crash loop ends, its shards have 8 serving members for up to 160 s. A peer that stays down long enough to be removed, about 15 s, still causes 2 handoffs in each cycle.
