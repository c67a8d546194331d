# Members with hung disks were never replaced

**Found** by a model tester, who blocked `fsync` on 4 members. Writes failed, while `network status` said `healthy`.

**Cause.** The socket thread uses no disk, so it kept sending cover traffic and answering operators. The directory
replaces only a silent peer.

**Fix.** A watchdog on that thread counts the seconds in which the directory or the storage thread makes no progress. After 12
the peer tells operators, who count it as unreachable. After 30 it closes its overlay links, refuses new ones and sends no direct
message, so the others replace it as a dead peer. It rejoins when both threads continue. Exiting was rejected, because
neither status could then name the cause. The heartbeat of the status file was rejected, because a blocked status file also stops it.

**Test.** `member_with_a_hung_disk_is_reported_and_replaced_and_then_returns`.

**Cost.** A peer whose batch or store recovery takes over 30 s is silent meanwhile, and can lose its seats. `PeerHealth` has new fields.
