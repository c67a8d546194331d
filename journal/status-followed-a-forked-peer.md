# `network status` followed a forked peer

**Found** by a model tester. After a restore, 7 or 8 of 12 calls said `stalled`, omitted the rollback and advised a recovery.

**Cause.** The operators' commands took the first directory that arrived, and then the highest epoch number among the authorities.
A forked peer has the highest until the restored branch overtakes it. `propose`, `submit`, `refresh`, `revoke` and `leave` share that code.

**Fix.** They switch to a branch that has lost their epoch, as a device does, and `Directory::is_later_than` orders epochs of two branches.
Ordering by time alone was rejected, because a recovery can set the time back.

**Test.** `operator_follows_the_restored_branch_although_a_forked_peer_has_a_higher_epoch`.

**Cost.** A command that starts at a forked peer downloads a snapshot from each authority. It cannot switch if the lost branch has replaced most authorities, until the groups decide `checkpoint`.
