# Recovery erased intact stores

**Found** by a model tester. Three transient `EIO` results at start-up, or one flipped bit of `user_version`, left 0 of 257 rows.
The next start also erased an operator's `store.damaged`. By reading, recovery failed at every start without room for a
copy, or if `store` was a mount point.

**Cause.** SQLite reports `EIO` as `SQLITE_CORRUPT`. Recovery believed the first result, copied what that connection
could list, renamed whole directories and erased two siblings by name. The directory log was emptied by the same error.

**Fix.** Damage must repeat after direct reads of the files. Recovery then parses the pages and the WAL itself, which is
safe because each row ID is the row's checksum. It works inside the directory, keeps the key file, and punches holes behind
the rows that are durable. A revocation also deletes only the store's own files.

| Rejected by reasoning | Why |
|---|---|
| Never recover after `EIO` | One bad sector would stop the peer for good |
| Read both B-trees through SQLite | A bad header, root page or early WAL frame still loses every row |
| Take every row that verifies | Erasing a configuration leaves stale rows of its neighbours in free pages |

This version failed on an 80 MiB disk that held 64 MiB: see [recovery on a full disk](recovery-on-a-full-disk.md).

The tests' child processes also showed that a fork keeps a closed store's lock, so it is released explicitly.

**Tests.** `recovery` and `disk_faults` in `crates/tiwa-storage/tests/storage`.

**Cost.** A recovery reads the file 3 times, and the parser depends on SQLite's documented file format. A `needs-recovery`
file still causes a rebuild without further proof, which loses no intact row. A `store.damaged` or `store.recovered`
that an earlier build left cannot be told from an operator's, so it stays.
