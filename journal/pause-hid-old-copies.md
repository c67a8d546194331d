# A pause of the directory hid old copies

Found by a model tester on real processes.

**How it showed.** Five authorities were paused for 8 s, 30 s after a snapshot. When 14 peers were restored from it at an age of 325 s, 9 and 7 of 24 records were read stale with exit code 0.

**Cause.** The [detection of old copies](restored-members.md) ignored all time after any outage of the log. After a stop of all peers, a stopped one may have no running neighbour, and then stays active although its disk is intact.

**Fix.** That time is ignored only if all peers may have stopped. It counts if 5 of the 13 authorities are active with the incarnation of the stored epoch, because one of them has then voted without a restart.
Counting it always was rejected: volunteers who return late after a power cut would distrust their intact stores.

**Tests.** `pause_of_the_directory_does_not_hide_an_old_copy`, and `peer_that_nobody_reports_after_a_crash_of_all_peers_has_no_old_copy` for the rejected rule.

**Cost.** If 5 authorities outlive a crash of nearly all other peers of a large network, peers that nobody reports for 5 minutes distrust their stores. That already held for such a crash without an outage.

**Still open.** An outage within 5 minutes after the snapshot hides it if 9 authorities have also restarted or been replaced since. The log then equals that after a crash of all peers.

**A fault in the [running time](intact-disks-taken-for-old-copies.md)**, found by a model tester: it included a stall, which the log's time omits. A snapshot from 100 s into a stall was trusted 325 s after it, and 9 of 24 reads were stale.
Outages are now subtracted. The test is `snapshot_from_a_stall_is_an_old_copy_5_minutes_after_it`.
