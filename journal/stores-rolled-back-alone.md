# A rollback of only the stores went undetected

Found by model testers. If the `store` directories of a shard's members were restored, and their directory logs were not, old versions were confirmed and a cancelled release fired.

**Cause.** Such a store equals one after a crash, and the [comparison with the log](restored-members.md) sees a current epoch.

**Fix.** A [file outside the store](../docs/storage.md#old-copies) has the commit count of each run, and the store has the ID of its last run. A store with fewer commits is marked as an old copy, at any age.

| Rejected | Why |
|---|---|
| The store records the epoch every few seconds | A hung disk before a crash would count as a rollback |
| One count, without an ID | A recovery starts the count again. A volunteer who tried a backup and then put the intact store back would also find it old |

The count is written only after its commit is durable, so no crash puts it ahead. A recovery deletes the ID before it writes a row, and a store that moves keeps its ID and its count.

**Tests.** `rollback_of_only_the_stores_revives_no_release`, `rollback_of_2_stores_loses_no_version`, `only_a_copy_that_lacks_a_commit_of_its_run_is_old` and `store_is_not_old_after_a_crash_at_the_end_of_its_recovery`.
The first was an expected failure on in-memory stores, which have no other file to compare with. That version remains as `rollback_that_nobody_can_prove_revives_no_release`.

**Cost.** Two new files, two syncs at each start and one unsynced write for each commit. A shard with 7 old stores refuses requests until it is abandoned, even if the lost commits changed no record.

**Still open.** A restore of all of `data_dir` includes the history. An old copy that needs a recovery loses its ID, and is trusted if it also loses no row.
