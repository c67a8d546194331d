# The storage path

## Problem

With 4 of 13 disks at 200 operations a second, or with syncs of 300 ms, read p99 was about 4 s. One thread did reads, syncs, checkpoints, audits and resharing, and it answered a batch of requests only after that batch's sync.

## The roofline

At the target a storage peer has 168 seats, 51,000 shares and 1.3 GB of fragments. It sees 15 reads and 5 saves a second, and a handoff every 12 s. A fragment has 25 kB on average. One write with its flush is 2 operations.

| | Syncs | Operations | Bytes | With syncs of 300 ms | At 200 operations a second |
|---|---|---|---|---|---|
| A read | 0 | 0 from the page cache, or else 1 | 25 kB | No wait | 0 or 5 ms |
| A save: stage, then commit | 2, shared with other saves | 4 | 26 kB | 0.9 s: each phase waits for half of another sync | 20 ms |
| A handoff, at a member that stays: seal, shares, erasure of the key | 3 | 6 | 50 kB: 160 bytes for each record | 1.35 s | 30 ms |
| A handoff, at a newcomer | 2 | 20 | 7.6 MB | 0.9 s | 100 ms |

That is about 21 operations a second, or 36 if no fragment is cached.

## Engines

Each engine ran that load for 180 s on 51,240 records of the reference sizes, in one process. Every save was an overwrite, and the costs of a save include its part of the handoffs and deletions. The program is in the commit "Compare storage engines under one member's load", which `git log -- experiments/storage-engines` finds.

The disk is a model, `crates/tiwa-storage/examples/slow_disk.c`. It counts an operation for each run of adjacent dirty pages, one for a flush and two for the file system's journal, and serves them in order. The counts are exact for that model. The times are from one run each on a busy machine, which added up to 50 ms to every read p99 in the first table. Only the SQLite rows include encryption and checksums.

| Engine | Syncs, operations and KiB a save, at 200 a second | Read; save p50 / p99 (ms), at 200 a second | The same, with syncs of 300 ms | Peak memory |
|---|---|---|---|---|
| A log that frees no space (the roofline) | 2.1, 4.2, 42 | 0.1 / 21; 24 / 69 | 0.2 / 25; 864 / 1,063 | 36 MB |
| SQLite on one thread, as before | 1.4, 19.8, 262 | 11 / **8,383**; 71 / **9,247** | 185 / 1,056; 998 / 2,348 | 25 MB |
| SQLite, with a second connection for reads | 1.4, 20.0, 262 | 0.4 / 32; 69 / **9,162** | 0.3 / 22; 992 / 2,435 | 25 MB |
| The same, with checkpoints in steps of 128 pages | 1.7, 28.5, 308 | 0.4 / 29; 464 / 1,383 | 0.4 / 30; 976 / 2,372 | 26 MB |
| redb 5.0.1 | 1.6, 24.7, 130 | 0.2 / 28; 205 / 583 | 0.2 / 28; 880 / 1,150 | 21 MB |
| fjall 3.1.14, with separate blobs | 2.1, 4.5, 128 | 0.5 / 47; 25 / 96 | 0.4 / **1,175**; 877 / 2,873 | 63 MB |

Every engine opened in under 0.6 s from the page cache. With an empty cache at 200 operations a second:

| Engine | Read operations for each read, those of writes included | Read p50 / p99 (ms) | Opening |
|---|---|---|---|
| The log | 2.0 | 13 / 88 | 0.6 s |
| SQLite on one thread | 5.7 | 20,529 / 47,833 | 13.5 s |
| SQLite with a reader, without and with steps | 5.7 | 2,211 / 9,004; 5,739 / 15,970 | 13.5 s |
| redb | 3.9 | 128 / 845 | 0.05 s |
| fjall | 1.3 | 11 / 143 | 0.6 s |

SQLite's opening reads both key indexes, to verify them. The others verify nothing.

**SQLite stays, with its format.** A read's wait came from sharing a thread, not from the engine.

- redb needs as many operations. Its saves have a shorter tail, and it reads less from a cold disk. It does not verify a page when it reads it, and overwrites no deleted value.
- fjall is at the roofline in operations, although 180 s show little of its compactions. Its reads waited for syncs, for a cause that was not isolated. It stores a sequence number with each row, which orders a peer's writes for as long as the rows live, and it keeps deleted pieces until a compaction.
- With either, the recovery of a damaged file would have to be written again, and every store migrated.

## Each change

| Change | Gain by itself | Cost |
|---|---|---|
| Reads have their own thread and connection | Read p99 on the disk: 8,383 to 32 ms, and 1,056 to 22 ms | Writes cross one more thread. Up to 2 MB of cache |
| Checkpoints run in steps on a third thread | Save p99 at 200 a second: 8,505 to 1,746 ms | Save p50 rises from 32 to 457 ms, because a sync queues behind a step. 31% more operations |
| `fdatasync`, which the bundled SQLite did not use | In the model, 20.0 to 17.8 operations a save | None. **Unconfirmed:** on ext4 without a journal, both calls took 3.0 real operations |
| Reads have their own reply slots | Read p50 on slow disks: about 1,080 to 740 ms, see below | An observer sees two distributions, which the lengths already tell apart. The adversaries' scores with slow disks were not measured |
| A handoff's writes share the clients' sync, and its other messages leave before that sync | Not measured alone | A client's write to a damaged page can restart the peer sooner. A full store still syncs them apart |
| Cleanups share a sync every 2 s | 3.5 to 0.5 syncs a second, computed | A superseded version stays up to 2 s longer |
| An audit reads the written records and a window of the others | A computed 610 row reads for an unchanged shard, to 114 in the simulator. No gain in CPU time was shown | A silently lost row is found within 10 minutes, not 2 |

| Pages that a step waits for, with `fdatasync` | No steps | 32 | 128 | **512** | 1,024 |
|---|---|---|---|---|---|
| Operations a save | 17.8 | 27.5 | 26.3 | 23.4 | 22.0 |
| Save p50 / p99 at 200 a second (ms) | 32 / 8,505 | 319 / 1,067 | 398 / 1,249 | 457 / 1,746 | 368 / 2,232 |
| Save p99 with syncs of 300 ms | | 2,266 | 2,236 | 1,990 | 1,907 |

Without steps, a member stalls for 8 s at each checkpoint, which exceeds the timeouts of a handoff. 512 keeps the stall under them with fewer operations than smaller steps.

A thread for commits was not built. It would let handoff steps overlap a sync, but saves are already within 10% of the roofline at the median with slow syncs, and a failed commit would have to discard the batch that was built on it.

## On real peers

16 peers ran 45 s of `workloads/reference.json` without churn or tokens, on 16 shards of 305 records, with `slow_disk.c` on every peer. Each of the 13 storage peers then has the target's load. The first two columns are ranges over 3 alternating runs of release builds, on a machine with 32 cores that ran nothing else. The third is one run of a development build on a busy machine. All three use the hash rings. No operation was refused, no peer removed and no answer wrong.

| p50; p99 (ms) | `0c7fafb` | With the threads, `4cdb538` | Also with reply slots for reads |
|---|---|---|---|
| Read, fast disks | 581 to 593; 1,335 to 1,373 | 584; 1,321 to 1,336 | 637; 1,395 |
| Read, 200 operations a second | 1,077 to 1,080; **3,399 to 4,176** | 1,078 to 1,079; **1,768 to 2,124** | 731; 1,694 |
| Read, syncs of 300 ms | 1,356; 2,399 to 2,679 | 1,080 to 1,081; 2,198 to 2,429 | 746; 1,983 |
| Save, fast disks | 1,223 to 1,235; 2,902 to 3,003 | 1,224 to 1,233; 2,798 to 2,967 | 1,328; 3,064 |
| Save, 200 operations a second | 2,203 to 2,229; 6,370 to 6,865 | 2,283 to 2,347; 4,066 to 4,179 | 2,426; 4,408 |
| Save, syncs of 300 ms | 2,696 to 2,707; 6,080 to 7,250 | 2,520 to 2,558; 4,397 to 4,840 | 2,716; 4,832 |

On fast disks the peers used 103 to 113 s of CPU time, against 102 to 105 s. Read p99 on capped disks is still 21% above that on fast ones. The probable cause is a read that overlaps a write of its own record, and writes it back; that was not isolated.

**With churn the target of 3 s is missed.** One of the 16 peers departed and another joined within 100 s, on 32 shards. That is about 5 times the target's rate of handoffs, and each newcomer copied several shards. These are single runs on a busy machine. Only the departed peer was removed.

| | Read p50 / p99 | Sealed p50 / p99 | Repair p50 / p99 |
|---|---|---|---|
| `0c7fafb`, 200 operations a second | 2.6 / 36.6 s, 1% refused | 2.6 / 37 s | 104 s / one shard unrepaired |
| With these changes, 200 operations a second | 0.77 / 9.0 s | 2.9 / 12 s | 59 / 151 s |
| The same, fast disks | 0.76 / 2.2 s | 1.0 / 1.9 s | 26 / 39 s |
| On the relay core, with [shares first](shares-before-fragments.md), 200 operations a second | 0.72 / 4.6 s | 3.8 / 7.3 s | 62 / 182 s |

The slow reads coincide with the handoffs. A sealed shard refuses reads, and the syncs of its handoff queue behind the newcomers' copies.

Storage peers with 51,000 shares of 4 KiB records each all served 1.5 s after their start, with 47 MB each, in a development build. An idle storage thread with 168 seats takes 2% of a core, as before, in a flat profile.

## Why P2 still holds

- SQLite shows a transaction to another connection only after its sync. A read that overlaps a write gets the previous state, and that write has not been acknowledged.
- A record's row ID is its checksum, and changes with each write. The index in memory therefore lists the next row too while a commit is in progress. Asking SQLite's own index instead would let a damaged page yield an old row.
- A seat is published after the sync that installs it, or its records would look absent. It is withdrawn before the seal, and checked again after each read, because an erasure can follow.
- The reader never decides that something is damaged. It passes the request to the storage thread.

A checkpoint that a commit overlaps advances SQLite's count of moved pages *without* syncing them. If a later sync fails, Linux drops those pages, and the next checkpoint would succeed and discard the WAL. The step therefore syncs the database itself, and a failure stops all writes and checkpoints until the peer has restarted. `failed_sync_of_a_checkpoint_step_keeps_the_wal` shows that.

## Wrong guesses

- **That the member was the only place where a read waits for a write.** With reads answered at once, the typical read on slow disks still took 1,079 ms instead of 584, the same at 200 operations a second as with syncs of 300 ms. Commits are short circuits, so their syncs had raised the first [reply slot](reply-slots.md) of every circuit to its limit.
- That background checkpoints are free. They move the same pages less efficiently.
- That syncs were the cost at 200 operations a second. Three quarters of the operations are a checkpoint's scattered pages.

## What stands in the way

A save takes 23 operations, 5.5 times the roofline, so the target's load uses 60% of such a disk. By reading SQLite's code, each inserted or deleted piece dirties up to 3 leaves at random positions, and a deleted piece is zeroed. With a cold page cache a peer falls behind on such a disk, and takes 13.5 s to start. A handoff takes 6 or 7 syncs.

Only a log reaches the roofline. One file for each shard would fit P3 best, because each handoff could rewrite it in key order. That is a new engine, with its own recovery and a migration.

## A cold start

`measure_opening` fills a store with 51,240 records and 113,000 pieces. Its key indexes have 690 and 2,058 scattered pages, and each costs a cold disk one operation. The records' index must be in memory before a read. That of the pieces was scanned only to find damage early.

| Option | Assessment |
|---|---|
| Read the file sequentially first | 1.3 GB is 2,600 operations too |
| Scan it on another connection | A read transaction of 10 s keeps the WAL from restarting |
| **The checkpoint thread reads 1,500 keys a step, and the storage thread then verifies the cached pages** | Opening takes 678 reads and 3.8 to 3.9 s in 3 runs at 200 operations a second, instead of 13.5 s |

Damage to that index is then found about 20 s later, by a restart, as if it had happened while the peer ran. A store of up to 8,192 records is still checked at once.
