# Intact disks were taken for old copies

A regression from the [detection of restored members](restored-members.md), found by a model tester on real processes.

**How it showed.** Ten storage peers lost only TCP for 320 s, and were then killed and started. Each shard with 7 of them refused all requests, in 2 of 2 runs.
After `abandon-shards` its records were `lost`, although `--accept-unconfirmed` returned the latest content. An outage of 240 s, and the earlier build, were unaffected.

**Cause.** A peer without TCP stores no epoch, but its overlay links keep it active in the log. `has_outdated_disk` took 5 active minutes after the stored epoch for proof of an old copy.
The wrong guess was that an active peer always receives epochs.

**Fix.** While an announced peer receives no epoch, it stores its estimate of the network time every 30 s, and the 5 minutes start there.
A duration since the last epoch was not enough: after the restart, a peer can fetch a nearly as old epoch from another one that was cut off, which would reset it.

| Other ways to have no recent epoch | Why the disk is not taken for an old copy |
|---|---|
| A paused process or machine, a suspended laptop, a power-off | The peer sends nothing, so the log finds it silent, and removes it within 2 minutes |
| A hung disk | The peer closes its links after 30 s |
| A full disk | The record uses the log's reserve, and replaces its predecessor. A peer that cannot write it exits |
| A wrong wall clock | The estimate uses only signed times and the monotonic clock, with 1% of slack |
| A stop of all peers, or an upgrade | Time after the outage [does not count](pause-hid-old-copies.md) |

**Test.** `disk_of_a_peer_that_ran_without_epochs_is_no_old_copy`. It also restores a snapshot from such a period, which is still detected.

**Cost.** The directory log has a new kind of record, and one sync every 30 s while no epoch arrives. Stores that the earlier build has already marked stay marked, because the mark does not name its cause.

**Still misjudged.** A peer whose directory log has lost over 5 minutes of records to damage, which equals an old copy of that log. Also a guard that restarts and then has no TCP for 5 minutes; it holds no seat.
