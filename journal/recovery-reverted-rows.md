# Recovery dropped or reverted rows

**Found** by a model tester. With the first 8 KiB of the WAL zeroed, a store lost all 116 rows. One zeroed WAL block, or the
first 8 KiB of the database, made recovery keep an old version of a row. By reading, a damaged WAL opened as intact if a
power cut had also left an old `last-commit`.

**Cause.** The WAL's salt was taken only from its first two blocks. Among a key's versions, the first in page order won.
Only `last-commit`, which is not synced, revealed lost commits.

**Fix.** The salt is that of the first two consecutive frames that share one, unless their commits precede the database's.
Table and index pages both list each key's row ID, so the newest page that lists a key selects its row, and any version of a
page may supply it. Opening compares the database with the summaries in the WAL's frames, of which only the last can be torn.

A first test required that no zeroed block revert a row, and failed. That block overlapped the row's table leaf and its index
leaf, so nothing readable named the latest version. **A row still reverts in that case.** The [digest](lossless-recovery-lost-tenure.md) then
differs, so the store vouches for nothing.

**Tests.** `zeroed_first_blocks_of_the_wal_lose_no_row`, `zeroed_wal_frame_reverts_no_row`,
`stale_row_in_a_free_page_is_not_recovered` and `damaged_wal_is_detected_despite_an_old_summary_file`.

**Cost.** Each start reads the WAL once more. A recovery makes one more pass, and holds about 70 bytes for each row.
