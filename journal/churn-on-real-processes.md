# Churn on real processes

Figures are single runs of the development build, with 16 peers on 2 cores that also ran compilers. They show effects, not performance.

## Handoffs collapsed under CPU load

The simulator charges no CPU time. On real processes, the first join (256 empty shards, about 170 to hand off) completed no handoff in 30 s with 0.9 cores, sent 20 MB, and left shards sealed. Every due shard had a coordinator at once. A shard that waited 3 s was taken over by the next rank, each request made each member derive 9 keys again, and the seals queued behind those requests.

A peer now coordinates at most 4 handoffs, its own before takeovers, and caches its offer. The same join then completed 167 handoffs in 10 s and sent 7.6 MB. That run had 1.4 cores, and the changes were not measured separately. Takeovers still follow a fixed 3 s timer, so a starved cluster still repeats work.

## Preloading

| Option | Result |
|---|---|
| Through the overlay, without emulated delay | Measured 25 records a second. By estimate a write costs 12 ms of CPU time, so 320,000 would take over 2 minutes on 32 cores |
| Writing rows directly | Not built: it would repeat the record format, and give the checker no receipts |
| `WriteOperation` against `Member` and `DiskStore`, before the peers start (chosen) | Measured 180 records a second, with real receipts |

The final reads stay on the overlay, because they test the promise.

## Counting live shares

Shares of different configurations do not combine, so counting the peers that hold any share would overstate durability. Opening the stores would need the peers stopped. The lab combines receipts, the peers' own reports and the injected faults instead. It trusts a peer's claim to be complete, and only the final reads check that claim.

## Handoffs collapsed at 64 peers

These are single runs of `peak-faults.json`, release builds on one 32-core virtual machine with one disk. A 16-peer cluster ran beside the first three.

| Version | Result |
|---|---|
| One fsync for each peer message | Stopped after 4 minutes. Shards stayed sealed for up to 159 s, an fsync took 17 ms, and clients used 15 cores on retries |
| Group commit, a 4 MiB repair window, no wait for copies while sealed, one probe at a time to a sealed member | Stopped. Seal to activation had a median of 5 to 7 s. Storage threads were blocked in the kernel's write throttling, at 7,800 writes and 120 MB a second |
| The same with the stores in memory, as a diagnosis (140 s) | Seal to activation p50 0.72 s and p99 1.8 s, read p99 2.6 s |
| On disk, with a configuration's rows adjacent and a 16 MiB WAL | Seal to activation p50 0.71 s and p99 2.0 s, read p99 2.5 s |

The changes within a row were not measured separately, and the last run also had the disk to itself.

Many seals lasted about 120 s, which is the timeout for copies: a shard sealed for one target committee then waited for the next target's newcomer. A wrong guess was that `fsync` instead of `fdatasync` caused the slow disk: 56 processes reached 22,000 and 24,000 a second with them. The cost was in scattered page writes. A row's ID was its checksum, so installing or erasing a configuration touched one page for each record.

Group commit lets the shard host believe that a sync succeeded before it has. The daemon therefore sends nothing until the real sync, and ends the incarnation if that fails.

## Full shards miss the targets

`full-shards.json` kept every record, but repair took 52 s at p99 (target 30 s), seal to activation 14 s (target 2 s) and reads 5.1 s (target 3 s). It was run once, because its preload takes 10 minutes. The machine's cores and disk were nearly saturated during handoffs, which averaged 7.4 MB each. The fixed 3 s takeover and 1 s retry timers probably repeat work once a handoff takes 2 s, but that was not isolated.

The `peak-faults` and `full-shards` figures precede the fixes for omitted seals and message size, and all 64-peer figures precede the guard acknowledgement.

## Independent promise check

A model that had not read the source drove the command line with 16 clients through kills, pauses, damaged disks, membership changes and a restart of every peer, and checked the record with its own checker. Two runs, of 2,277 and 2,180 commands, had no stale read, wrong content, false not-found, lost record or plaintext at a peer. Each run failed its availability rule once: two devices wrote one name at the same time, and one got an unknown outcome. That follows from the rule that two such writers are never both told that they saved.

## A guard that never served

The test that replaces every peer failed once: a new guard still listed one shard after 3 minutes. By reading, it had stored rows as a newcomer, and was promoted before that handoff activated.
Only a later handoff erased such rows, and a guard refuses clients while it has any. A guard now erases them at once, since no activation can seat it. The test then passed 9 times of 9.
