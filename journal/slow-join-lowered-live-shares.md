# A slow newcomer was seated without its fragments

Found by a model tester with full-size shards. A newcomer needed about 200 s to copy, and the cluster was unsettled 7 minutes after one join.

## Cause

A coordinator waited 120 s for copies in all, because a liar can claim to be copying. It then replaced a complete member with a
newcomer that had neither shares nor fragments, and each further handoff waited again.

## Fix

A newcomer states whether it has stored a fragment in the last 30 s. Any shard counts, since they share its bandwidth. If only joins
cause the handoff, the 120 s count from the latest such statement. A false one then costs nothing, because the old members stay.

Any other cause, such as a restart or a missed write, still waits 120 s at most. The coordinator then skips the newcomer if that keeps
the member that it would displace. The newcomer permits this by ignoring the probes.

## Tests

`join_whose_copy_takes_200_s_keeps_9_complete_members`, `restart_during_a_slow_join_is_repaired_without_the_newcomer` and
`newcomer_whose_copy_stalls_displaces_no_member`.

## Cost

One new message. A skipped newcomer starts its copy again after 10 minutes.

## Limits

A newcomer still finishes its copy after the activation if the shard is sealed, or if it replaces a departing member.
[Several newcomers](slow-joins-blocked-repair.md) are skipped together. It fetches what was written during its copy when it gets the proposal.

**Later:** [copy first, then seat](copy-then-seat.md) replaced the timeouts of a copy and the skips of each shard, and fixed what was open here.
