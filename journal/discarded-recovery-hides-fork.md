# A peer at a discarded recovery epoch does not notice its fork

Found by a model tester on real processes. It is still open, and nothing changed, so there is no cost. No record was lost, and no answer was wrong.

**How it showed.** The groups recovered 8 authorities from a backup, and only one ran at the last submission. The intact disks of all other peers then returned.
That peer stayed `joining` and never said `forked`, most peers stayed `connecting`, and the network stayed `degraded`. Reads worked.

**Cause, from reading.** A recovery epoch has the time of its base. That equals the start of the other log's outage, which `find_common_epoch` excludes, so the peer gets only updates that it cannot apply.

**Why the small fix was not made.** If the peer saw the fork, it would submit that epoch as a proof of a rollback. The groups' signatures suffice for such a proof, so the intact log would probably mark every shard as
rolled back, although the other branch made no later epoch. Both rules must change together. That effect was not reproduced.
