# What the links cost

## Problem

On 64 peers the build before this page sent 20.0 to 20.7 bytes for each useful one, against a requirement of 20, and used 48 to 68 ms of CPU time an operation, against 50. A leaf sent 9 Mbit/s, with a goal of 7.

## Bytes

At a level of 200 cells a second, the core is 55% full, links from leaves 38%, and links towards leaves about 20% (computed from the load). All bytes are then 17.3 for each useful one. The rest of the 20 came from bursts that raised the level to 250 or 300,
where it stayed, which [the guards' votes](rate-by-demand.md) decide.

A link towards a leaf was meant to have three quarters of the level, but its frame was rounded up before its tick was doubled. At 1, 2 and 3 cells a frame it therefore had the whole level. Rounding afterwards gave 16.4 and 16.6 bytes
in two runs, against 17.3 in one. The 28 pieces of a 2 MiB save then take a computed 700 ms to reach a leaf instead of 525, about as long as the client's link needs for all of them.

A leaf sends 7.8 Mbit/s at that level. The next step below reaches 7, and [costs 75 ms of read p99](link-rate-factors.md#options), so it was not taken.

## CPU time

One profile of `reference.json` on 64 peers, at a 1,500-byte MTU, with QUIC clients:

| Threads | Share of the peers (%) | Where their time goes (%) |
|---|---|---|
| Relays' links | 42 | With the next row: the kernel 21, QUIC 18, its AES-GCM 9, allocation 7, copies 4, X25519 7, the overlay 9 |
| Leaves' and guards' links | 21 | |
| Storage | 13 | About 40 for polling idle seats |
| The guard's task | 11 | The kernel 25, the C library 13, QUIC 12, tokio 12 |
| Reads | 5 | Signatures 24 |

Only X25519 and the context switch take over 5% of a thread as one function. Nearly everything else is paid for each packet, so the goal of 25 ms needs fewer packets, and no faster function.

| Change | Gain by itself | Cost |
|---|---|---|
| Fewer cells towards leaves | 5% of all cells (computed) | Above |
| A guard polls every 4 ms instead of 2 | 13.6 to 12.9% of a core, with both builds running at once on 48 peers | A computed 3 ms of a read; 4 in that pair |
| The loop keeps its links in order of their next work, and skips a guard's held replies until one is due | None measurable with 8 entry links a relay. With 104 it replaces 40,000 polls of a connection a second (computed) | |
| A relay skips a sleep of under 1 ms | With the previous row, 20.6 to 20.4% of a core in that pair | Input waits up to 1 ms longer at a hop |

None of them changes what an observer sees: frames still leave at their ticks.

Separate runs on the same busy machine had suggested a gain of 10% and a loss of 47 ms of read p50. The simultaneous pair showed that most of both was the machine's load.

## Result

`reference.json --peers 64 --users 1200 --duration-s 45`, release builds alternately on an otherwise idle 32-core virtual machine, with QUIC clients and one departure. The later build, shortly before `eccfac24`, has these changes, the
[send gate](send-gate.md), new votes on the link rate, and unrelated changes. No operation was refused.

| Seed | Build | Read p50 / p99 (ms) | Save p50 / p99 | CPU time an operation (ms) | Link thread of a relay; of a guard (%) | Bytes per useful byte | A leaf's Mbit/s | The level rose |
|---|---|---|---|---|---|---|---|---|
| 31 | `dd0f905d` | 561 / 1,087 | 1,311 / 2,868 | 53.9 | 19.5; 4.7 | 19.0 | 8.5 | Never |
| | Later | 575 / 1,088 | 1,325 / 2,854 | 51.4 | 18.1; 3.7 | 19.0 | 9.0 | To 250 at 38 s |
| 32 | `dd0f905d` | 571 / 1,043 | 1,324 / 2,778 | 59.7 | 19.4; 4.7 | 21.6 | 9.8 | To 250 at 24 s |
| | Later | 577 / 1,043 | 1,318 / 2,765 | 52.2 | 16.6; 3.4 | 21.1 | 9.8 | To 250 at 21 s |
| 33 | `dd0f905d` | 558 / 1,096 | 1,298 / 2,896 | 49.3 | 19.7; 4.7 | 21.0 | 9.4 | To 300 at 29 s |
| | Later; the host took 163 core-seconds | 616 / 1,173 | 1,396 / 2,852 | 53.7 | 21.2; 4.5 | 21.0 | 10.1 | To 300 at 24 s |

**Both requirements are missed.** In the two quiet pairs CPU time fell by 5 and 13%, for 6 to 14 ms of read p50, but its median is within the earlier build's range. The cells saved towards leaves were spent on earlier rises of the level.
The expectation of 19 bytes with churn was wrong. Guards count whole cells, which overstates packed traffic by 8 to 13%, so a capacity that allows for that is the next thing to try.

## Not built

| Idea | Computed gain | Why not |
|---|---|---|
| Frames as plain datagrams, under a key from the QUIC connection | 17% of the peers' CPU time | It needs a replay window and rekeying of our own. QUIC would send separate packets to keep the path, 8 to 16% more with jumbo frames, and packets limited the large runs |
| Later acknowledgements on entry links | 5% of a machine's packets | quinn limits the delay to the round trip |
| Larger cells | 16% of the packets at an MTU of 1,500 | A cell must fit a path of 1,280 |
