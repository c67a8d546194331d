# A restore that undid a recovery was never recorded

Found by a model tester. All peers were restored from a snapshot that preceded a directory recovery. An up-to-date device reported the rollback, but the log recorded none: another device read an old version as confirmed, and a cancelled release fired.

**Cause.** A proof needed 7 voters of the restored set, and a device offered only its latest epoch and the first authority change. That change was the recovery epoch, which the groups sign, and a recovered set of 8 certifies with 6.

**Fix.** The log also accepts a lost epoch that its groups have certified. A device or a forked peer tries every proof that it holds, including the last epoch before each recovery or checkpoint. That one remains valid if either branch has changed the groups.

**Test.** `device_proves_a_rollback_that_has_undone_a_recovery`.

**Cost.** No format changes. A device still follows the restored branch only if a majority of the authorities that it knows, or the groups' `checkpoint`, stand behind it.
