# A restore that undid a recovery prevented every later one

Found by a model tester. The survivors of a recovery were restored from an earlier snapshot, whose log had the same 5 dead authorities. Every group refused to sign again, and the first recovery started from an epoch that the restored log lacked.

**Cause.** A group's votes were keyed by the number of recoveries, which a restore lowers.

**Fix.** The votes are keyed by the stall: the hashes of the proposal's last certified epoch and of the locked block after it. The reporters' stop ends the log at one of those two, so competing proposals share a hash, and the locks apply to them as before. Two proposals that share none follow different stalls, or one of them has more lying or restored reporters than it tolerates. A group keeps the votes of every stall, so an earlier one cannot be decided twice.

The old refusal also hid a second fault: the reports of the lost branch had the restored log's number of recoveries, although their signers vote again. After a recorded rollback, a report must be from the latest epoch or the one before.

Rejected: sending the first recovery to the restored peers, which helps only until the restored log makes an epoch; and an option that discards the votes, which cannot tell a restore from a competing proposal.

**Tests.** `groups_recover_a_restored_log_and_keep_their_locks_for_each_stall`, `report_of_a_lost_branch_is_invalid_after_the_rollback`. `lock_applies_to_a_proposal_that_starts_from_the_decided_epoch` and `group_votes_of_format_1_are_kept_in_format_2` check that the locks remain.

**Cost.**

- The vote file has format 2, which earlier builds refuse. Votes of format 1 have no hashes: they apply to the same number of recoveries within one epoch, and still refuse a lower number.
- Groups that reach only 5 restored or lying authorities can sign a recovery from an old epoch after an earlier recovery, as they could before one.
- A log that is restored to the same stall needs the first proposal, with `--resume`. If its authorities had only locked the last epoch, a peer that holds that epoch must run.
