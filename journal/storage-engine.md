# Storage engine

## Problem

A member needs atomic, durable batches on a volunteer's disk. "Absent" is a vote in a read quorum, so damage must never look like absence or like an older value, and must not crash the peer.

## Options

From their source and documentation. Only SQLite was run.

| Engine | For | Against |
|---|---|---|
| SQLite 3.55 (chosen) | Stable format. Malformed pages are errors. Usable after a full disk. `secure_delete`. | No page checksums. Silently drops a damaged WAL suffix. C code. |
| redb 5.0.1 | Rust. Has page checksums. | `get` does not verify them, and reaches `unreachable!()` on a bad page type (`btree.rs`). Release 3.0 dropped the previous file format. |
| fjall 3.1.14 | Rust. Promises a migration path between formats. | A failed commit poisons the database. An LSM tree keeps insertion order and deleted values until compaction. Defaults to a 64 MiB memtable and a 32 MiB cache. |

## Defences

Each was disabled alone, and the seeded test in `tests/storage/corruption.rs` then found a wrong result:

| Defence | First failing seed without it |
|---|---|
| The row ID is a checksum of the row | 3 |
| A digest of all `(key, id)` pairs confirms absence | 14 |
| An unsynced copy of the commit count detects a lost WAL suffix | 2 |

With all three, 2,000 damaged copies of a closed database (seeds 0 to 999, damaged before and after opening) gave no wrong result or panic, nor did 240 copies of a killed process's files. The suite runs seeds 0 to 199 of the former. In the latter the WAL shadows every database page, so only deleting or emptying the database file has an effect.

Rejected by reasoning, not measured:

- **An authentication tag plus a digest of keys only.** An overwritten value still authenticates. With the checksum as row ID, the key index pins the current value at no extra space, and opening reads only that index.
- **`WITHOUT ROWID`.** Such tables spill rows above about 1,000 bytes, so a 1 KiB piece would take a 4 KiB overflow page.
- **An unsalted 64-bit ID.** A client could find two colliding pieces in about 2^32 hashes and fail other clients' batches.
- **Piece keys in memory.** There are up to 32 for each version. Members only read pieces that they stored, so the digest is checked on a miss instead.
- **Serving a store that is known to have lost commits.** The protocol tolerates it, but the store cannot tell which values are stale. The operator decides.

## Measurements

`docs/storage.md` has the figures. Under `strace`, 2,000 batches made 2,074 `fsync` calls (the excess is checkpoints and opening) and 171 `fdatasync` calls (169 new keys, 2 opens). Space overhead is worst near half a page, where a 4 KiB page holds one piece. Other page sizes were not tried.
