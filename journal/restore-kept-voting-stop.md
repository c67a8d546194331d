# Former reporters never voted after a restore of their data

Found by a model tester. The data directories of all 13 authorities were restored from a snapshot that preceded a recovery. The log stayed stalled, and every shard refused requests.

**Cause.** `voting-stopped` is beside the seed, and stayed there after its recovery. It forbade voting on any log with fewer recoveries, such as the restored one.

**Fix.** A peer removes the file once it has durably stored the recovery. It does so at any later epoch too, which removes the files of earlier builds. A network that is already stalled by them can be [recovered again](rollback-blocked-recovery.md).

**Test.** `former_reporters_vote_after_their_data_is_restored_from_before_the_recovery`.

**Cost.** After the recovery, a reporter whose data directory is restored counts as one that runs from an old disk, as a restored machine always did. Of `k` reporters, `k - 5` may. More of them, with all the lost authorities, can continue the old log if they reach no current peer.
