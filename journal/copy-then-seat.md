# Copy first, then seat

## Problem

A shard had one target committee, so a newcomer's copy was a step of *every* handoff. Six known issues followed. A shard that was sealed for another cause seated the newcomer without its fragments. A repair waited 120 s for a slow join. Skips, meant for dead peers, had to defer joins too (`ALL_NEWCOMERS`), each handoff renewed them, and two of them blocked a third. Each earlier fix had added a timeout: see [slow joins](slow-joins-blocked-repair.md), [renewed skips](handoffs-renew-skips.md) and [crash loops](crash-loop-blocked-repair.md).

## Design

Placement gives a *base* committee, in which live members stay and vacant seats are filled, and a set of *joins*. A handoff may admit any subset. The newcomer copies without a seat and reports when it is complete. Only then is a handoff due.

| Question | Option | Assessment |
|---|---|---|
| Who knows that a copy is complete? | A statement in the directory for each shard | Doubles the log's entries, and adds a round of consensus |
| | The activation lists the deferred newcomers | Needs no new field, but any unrelated join between the signatures and the epoch would void a sealed handoff |
| | **The directory derives the admitted joins from the seats, and requires those newcomers' signatures** | No stored format changes. An honest newcomer signs only with its fragments, so no coordinator can seat it early |
| Which index does a copy have? | Rank the members and the complete newcomers | The index depends on who else is complete |
| | **Pair each newcomer with one member, within its group first** | Any subset keeps the group limit, and neither a completed nor a further join moves a copy |
| What does a skip do to the peer? | It loses every seat | One false skip of an overloaded peer would start 336 handoffs, and so further skips |
| | **It gets no further seat, and is skipped after 2 s where it fails again** | A false penalty starts no handoff. Only the peer's own statement sheds seats |
| How many joins in one handoff? | All that are complete | With 3 changed seats, [reads restart](sealed-reads.md) |
| | **While 7 members stay** | Three returning members take 2 handoffs, not 1 |

**An optional join is a way to keep a seat.** A hostile member that never departs would otherwise accumulate seats. It can seal for a target without the join only after the serving period, which doubles. It could also seal for the join and then propose a target without it, so members that have sealed for a join refuse that until the join has failed. Three members could make it fail by signing only the other proposal, so a signature after a failed join clears no accusation.

Deleted: `ALL_NEWCOMERS` and each shard's list of skips (kept only to validate blocks that earlier builds have locked), the three timeouts of a copy, and the messages `Copying`, `CopyAdvanced` and `PrepareSealed`. Added: two timeouts of a sealed join, its backoff, and the 120 s of a leaving member.

## Results

In the simulator, with the tests of `join_tests.rs`, `slow_join_tests.rs` and `penalty_tests.rs`:

| Case | Before | After |
|---|---|---|
| A seal during a slow join | 8 complete members | 9 |
| A restart during 4 slow joins | Repaired after 120 s, and the joins wait 10 minutes and copy again | Under 10 s, and the joins follow at once |
| A copy of 200 s across 3 other handoffs | Skipped, and started again | Seated, with under 10% more bytes |
| An owner and a member withhold fragments during a join | Sealed for 83 s | Under 20 s |
| A third peer fails in a shard that has skipped 2 | No repair for 10 minutes | Repaired |
| A newcomer that reports a copy and never signs | Sealed for 1.2 s, and seated | Never seated. Sealed for 13 s, 5 times in 10 minutes |

The last row is a cost. So is a penalty's reach: a committee with 7 hostile members can deny further seats to 2% of the peers, where a skip affected one shard.

## What failed

- **A member that had waited in vain for the newcomer's offer refused to seal for it.** Its own requests had been lost, and the shard stayed partly sealed for 15 s. Only a failure after a seal now refuses one.
- **One timeout of 16 s from the seal.** Two members that answer only probes delay a handoff by over 14 s, so they failed every join. Seed 16 of `withheld-proposals` showed a second way: the newcomer was blamed for the offers of a refused skip. The timeout now counts from a member's own signature.
- **A different order of random numbers lost a record,** in `record_survives_2_failures_and_a_departure_after_2_handoffs_with_7_signers`. The fault was older. A dealer sends one contribution for each configuration, and the coordinator merged as soon as the seventh *active* one arrived. If that overtook the same dealer's earlier one, the manifest dropped the fallback that 2 absent members depended on. It now waits 200 ms for such a contribution.

Three of 32 seeds of `returning-liars` count 3 handoffs where the scenario allows 2. Three members return together there, which takes 2 handoffs, since each keeps 7 members for the reads that span it. With one further handoff allowed for each 2 holders that are seated again, seeds 1 to 128 pass. That limit is looser, so the scenario keeps its limit of 2, and those seeds still fail.

## A burst of handoffs

On 400 real peers, 1,000 handoffs in 25 s added 12,000 packets a second to every machine, and slowed relays, whose replacement caused further handoffs. On 4,000, an idle storage thread took 4.5% of a core, against 2.0% on 400. A handoff's CPU profile is flat: about 1 s for 305 records over all members, of which curve arithmetic is a third. So the changes remove repetitions and spread the rest. The counts are from reading the code; their gains were measured only together.

| Change | Effect |
|---|---|
| Start rates follow the peer count | 400 peers started as many handoffs a second as 4,000. Joins and restarts: 50 to 8 a second; repairs: 150 to 50 |
| One member's missed write has the lowest priority, and congestion slows all that repairs nothing | Under loss most shards miss a write. 450 such handoffs had followed one departure |
| No status request while reads still need the old rows, and then only to incomplete members | About 6 rounds of 144 messages become 1, and 2 messages a member for each further one |
| No takeover of a signed handoff before 2 further epochs | With an epoch every 6 s, each handoff had run 2 or 3 times |
| The seal shares the proposal's sync | 4 syncs in sequence while the shard is sealed become 3 |
| A quiet seat runs only its audit's timer, and a shard is ranked only if a changed peer scores above a member | Polling was half of the storage thread's time on 64 peers. A ranking visits every peer, and was repeated for 168 shards in each epoch, and for each message |
| The storage thread's nice value is 5 higher | Link threads had waited 27% of the time during handoffs |
| Above 600 peers, idle handoff links close after 30 s at most | Up to 200 of them had sent heartbeats for 135 s |

What remains: confirmations, signatures and statuses go from every member to every other, so a handoff in a large network opens 36 connections. Routing them through the coordinator needs signed confirmations. A vacant seat costs 5 times its fragments' bytes, 38 MB, which only standby fragments or a regenerating code would avoid.

## On slow disks

32 real peers ran 45 s of `workloads/reference.json` with 600 users, `preload_records` 19,520, churn of 250% an hour and `--shards 32 --no-tokens`. So each shard had 305 records, one peer departed and one joined. Every disk was `slow_disk.c` at 200 operations a second. These are ranges over 3 alternating runs of release builds on 32 cores that ran nothing else. The later build also has [sealed reads](sealed-reads.md), which probably give most of the gain in reads, every other change up to `1366047`, and erasures that share their syncs.

| | `b3826db` | After |
|---|---|---|
| Read p99 (s) | 3.14 to 3.63 | **1.19 to 1.48** |
| Save p99 (s) | 5.5 to 6.7 | 6.4 to 6.9 |
| Departure to 9 complete members, p50; slowest of 8 to 14 shards (s) | 30 to 32; 36 to 37 | 34 to 37; **41 to 48** |
| Sealed, p50; slowest (s) | 2.3 to 2.8; 3.6 to 5.3 | 2.6 to 2.9; 4.1 to 4.7 |

No read was refused, no record lost, and only the departed peer removed. **Repair misses its 30 s, and became slower.** The cause was not isolated. The probable one: a successor used to fetch fragments from the first request for its offer, and now starts at the proposal, and again at the activation. Detection takes 15 s of it at this size, because under 257 storage peers a silent member keeps its seat until its removal. Letting its successor copy during those 8 s is the next thing to try. The seal's saved sync shows no gain.

A peer whose syncs took 2 s was skipped, got its penalty, and said so in `peer status`. It did not shed seats in 270 s: each erasure has 3 syncs of its own, which the monitor does not count, and 160 of them kept the peer from installing its seats.

The erasures of one iteration now share their syncs (`1bef44b`, in the product as `5aca8e3`). With that, `workloads/limits/slow-disk.json` on 32 peers made its one leaf with syncs of 2 s shed seats after 58 s, and again after 180 s. Read p50 / p99 was 0.84 / 3.0 s, no read was refused, and no peer was removed. That is one run of `7ce8992`, on a host that was short of CPU time.

## Timers and the window of fragments

Two changes address the slower repair:

- **The storage thread's 100 ms timers run in every iteration in which they are due** (`74740f1`). They had competed with requests and messages in a `select!`, and a tokio timer does not fire while its task always has input. On a slow disk an iteration takes about 400 ms (inferred from save latency), so fragment requests waited for several iterations.
- **A shard's window of fragments is 1 MiB instead of 512 KiB** (`b685b47`).

They were measured only together. *Before* is `7ce8992` and *after* is `cb9c9a6`, which also has many unrelated changes.

```sh
cargo build --release --locked -p tiwa-lab
cc -O2 -shared -fPIC -o slow_disk.so crates/tiwa-storage/examples/slow_disk.c
scripts/isolate env LD_PRELOAD=$PWD/slow_disk.so TIWA_DISK_IOPS=200 target/release/tiwa-lab \
    run workloads/full-shard-repair.json --peers 32 --shards 32 --no-tokens --seed 1 --report report.json
```

Each cell is one run each of seeds 1, 2 and 3, on 32 AMD EPYC cores of a shared host. An uncapped run, without the two variables, ran at the same time as each capped one. Its stores are in memory, where `scripts/isolate` puts them. Both builds ran one seed before either ran the next. Each shard had 305 records, one peer departed (an authority with seed 3) and one joined. A run repairs 6 to 15 shards, so its p99 is its slowest repair. **Bold figures miss their target:** 30 s for a repair, and 2 s for a seal.

| | 200 operations a second, before | After | Uncapped, before | After |
|---|---|---|---|---|
| Shards repaired | 15, 6, 11 | 7, 8, 7 | 11, 12, 12 | 13, 10, 6 |
| Departure to 9 complete members, p50 (s) | 34.6, 32.0, 35.6 | 28.7, 27.8, 30.3 | 23.7, 24.3, 24.3 | 25.0, 23.0, 24.0 |
| The same, p99 (s) | **40.7, 42.1, 42.5** | **32.0, 32.8, 35.9** | **30.7, 31.8, 36.9** | **40.0, 31.8,** 29.5 |
| Seal to activation, p50 (s) | 2.7, 2.1, 2.5 | 2.2, 2.1, 2.0 | 1.0, 1.1, 1.0 | 1.0, 1.0, 1.0 |
| The same, p99 (s) | **4.2, 3.9, 4.6** | **5.3, 3.3, 4.4** | 1.3, 1.3, 1.2 | 1.2, 1.3, 1.3 |
| Read p50 (s) | 0.65, 0.66, 0.66 | 0.65, 0.65, 0.65 | 0.57, 0.56, 0.56 | 0.58, 0.57, 0.57 |
| Read p99 (s) | 1.31, 1.13, 1.41 | 1.22, 1.21, 1.28 | 1.16, 1.10, 1.40 | 1.19, 1.05, 1.33 |
| Save p50 (s) | 2.13, 2.14, 2.16 | 2.15, 2.17, 2.21 | 1.22, 1.32, 1.32 | 1.24, 1.22, 1.21 |
| Save p99 (s) | 5.4, 4.6, 7.4 | 4.7, 5.4, 5.7 | 3.5, 3.4, 3.9 | 3.2, 3.2, 3.8 |

In all 12 runs no read or save was refused, every shard was repaired, no record was lost, and the only removal was that of the departure.

- **Repair still misses its 30 s,** in 5 of the 6 later runs. Detection takes 15 s of each repair here, and 7.5 s above 256 storage peers. Subtracting the difference gives 24.5 to 28.4 s on capped disks and 22.0 to 32.5 s on uncapped ones, which was not measured.
- **On capped disks the slowest repair is 7 to 9 s shorter, and the median 4 to 6 s.** The seed does not fix placement, and the later runs repaired fewer shards with 2 of 3 seeds, which may explain part of it. An earlier measurement of `7ce8992` with seeds 2 and 3 gave p50 / p99 of 41.8 / 46.7 and 33.6 / 37.4 s, so one seed varies by up to 10 s.
- **Uncapped repair shows no gain.** The cause of its 40 s was not isolated. That earlier measurement gave 22.7 / 27.8 and 25.3 / 31.5 s.
- **Read p99 on capped disks is within its 3 s.** It is 2% above, 15% above and 4% below the uncapped run of its seed, so one seed misses the goal of 10%.

## Memory

Five of 16 real peers restarted in turn, 72 times in 21 minutes. Most of the others grew from 16 to 20 MB in the first 5 minutes, and then by about 50 kB a minute. A heap profile after 150 s showed only bounded caches growing: SQLite's pages, and the directory's verified signatures, which reach about 4 MB. A run long enough to show a plateau was not made.
