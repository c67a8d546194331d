# A restore of a shard's members gave stale reads

Found by a model tester who reviewed [the restore verdict](restore-without-fork.md).

## How it showed

Seven or more members of a shard were restored from a snapshot, but under 9 authorities. Their 7 seals were trusted, so the shard confirmed old versions, even while a running member held the new ones.

## Cause

A restored store equals one after a crash, and a merge took the first 7 seals.

## Fix

1. With under 3 continuous seals, a merge waits for every active member that has not restarted.
2. When a peer catches up, it compares its stored epoch with the log. If the log counted the same incarnation as active for over 5 minutes after that epoch, its files are
   an old copy. It marks its configurations, whose seals are then incomplete unless they are continuous. With under 3 continuous seals, the shard refuses until it is abandoned.

The second rule was once rejected, because late failure detection would condemn intact disks. The 5 minutes are over twice the longest removal, and the time after a [stop of all peers](pause-hid-old-copies.md) does not count, since a stopped peer may then have no neighbour to report it.
A marked store still deals all its shares.

## Tests

`restore_of_7_members_causes_no_stale_read_while_2_slow_members_run`, `members_that_know_their_stores_are_old_confirm_no_record` and `peer_tells_an_old_copy_of_its_disk_from_a_long_stop`.
`model/restart.rs` checks the first rule with any number of restores. The second only turns complete seals into incomplete ones, which that model already allows.

## Cost

Seals have a new field, and stores a new row. After 5 members restart, a handoff waits for an unreachable one until the log finds it silent.
If the log took over 5 minutes to notice the crash of 5 members, their shard could need an abandonment although its disks are intact. The rule at first also misjudged members that [received no epochs](intact-disks-taken-for-old-copies.md).

## Still open

| Case | Why |
|---|---|
| The snapshot is under 5 minutes old, and no running member holds the update | A lower threshold would condemn intact disks after slow failure detection. No threshold is enough: let all 9 members crash at the time of the snapshot, and start later. Until failure detection could act, every peer has the same disk and receives the same messages as after the restore. That crash must confirm its records, so the restore does too. Only a witness of each write outside the committee would differ, and it would learn the shard and time of each write. The same holds for a restore of all peers that loses under 2 epochs |
| The directory had an outage within 5 minutes after the snapshot, and 9 authorities have restarted since | The log [equals that after a crash of all peers](pause-hid-old-copies.md) |
| The peer crashes in the moment between its catch-up and [the mark](announcement-hid-old-copies.md), or has left the list of former peers | The evidence is gone |

`restore_of_members_alone_causes_no_stale_read` and `rollback_that_nobody_can_prove_revives_no_release` restore snapshots that are seconds old, and are expected to fail.
A restore of [only the stores](stores-rolled-back-alone.md) is detected at any age.
