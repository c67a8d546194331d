# Deletion markers filled a shard

Found by a model tester. With 10 creations and 10 deletions a second in one shard, 2,595 of 3,494 creations were refused, with about 300 live records.

## Cause

The second handoff after a deletion frees its slot, but markers started no handoff. Without churn that took up to 2 days.

## Fix

An audit starts a handoff if the reclaimable markers are at least as many as the free slots. The 9 members audit at random times, so
one of them does about every 13 s, usually before the shard is full. Markers that the next 2 handoffs cannot reclaim do not count, so they start no loop.

Acting on the first refusal was rejected, because creations would then fail until 2 handoffs had ended.

That alone failed under steady deletions, because the serving period doubles to 160 s, in which they fill the shard. A manifest with 300
new markers therefore starts the next handoff, and limits the period to 20 s.

## Tests

`shard_that_is_full_of_deletion_markers_accepts_a_new_record` and `shard_with_10_deletions_a_second_is_never_full`.

## Cost

Up to 2 handoffs for each deletion in a full shard, limited by the serving period. An owner who keeps rewriting 300 markers can cause a handoff every 20 s.
