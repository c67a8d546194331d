# The relay core at 4,000 peers

## Questions

One 32-core machine carries about 128 peers, and has neither real loss nor machines of different speeds.

1. What does a read wait for while a machine with relays and guards is lost at peak? The [earlier run](relay-core-at-320-peers.md#a-machine-cut-off-again) was flawed. This needs the same 20 machines, and rehearses the next question's procedure.
2. Do machines that are loaded as in the full-size run stay below their limit of packets, and up to which link rate? A tenth of that run, 400 peers on 25 machines, has the same peers on each machine and the same leaves on each relay.
3. Does the core carry the target's peak on 4,000 peers, and where does a read's time go there? 307 relays, 500 guards, 300,000 clients and 13 departures in two minutes need 250 machines.
4. The first such run was limited by packets, and by relays that waited for a core. Do longer ticks, or a higher priority for the link threads, leave enough room? Each variant needs the 25 machines of question 2.
5. The tunnels' cost and the directory's traffic grow with the machine count, so 25 machines did not predict the first run. Which load can the second one carry? 1,600 peers on 102 machines cost a quarter as much.

## Method

The machines had 8 virtual cores. Links between them had a round trip of 80 ms plus up to 20 ms, 0.5% real loss each way and MTU 9000. Traffic inside a machine had no delay, and clients had no rate limit.
The workload was `workloads/full-size.json` with a fifth of its records, or 62 a shard, and the rate phases that each run names. It has tokens and 10% churn an hour. Every figure is of one run, and
no two clusters had the same machines.

Each machine reaches the others through a tunnel, which is one thread. It carries 30,000 to 40,000 packets a second, fewer the more machines it reaches and the more CPU time other tenants take. Beyond that it
queues for up to 8 s, and then drops. A machine runs about 16 peers and 1,200 clients, so this limit is near their peak. Real peers would not share it, but would meet others like it.

## Rehearsals

| Build | Peers | Read p50 / p99 at peak (s) | After one machine was cut off | What decided it |
|---|---|---|---|---|
| `b3826db` | 320 | 1.06 / 2.1, then 6.5 / refused | 60 to 74% refused, no recovery in 30 s | The link rate rose from 250 to 400 cells a second with 33 to 48% of the frames in use, and saturated 5 tunnels |
| The same, at most 300 cells a second | 400 | 1.30 / 6.6; 1.17 / 2.9 without handoffs | Not run | The handoffs of one departure |
| The same, at most 250, on the same machines | 400 | 5.4 / refused | 92% refused | Two machines lost 45% of their CPU time, and their relays stayed |
| `46f8a5a`: slow relays are replaced; compact format | 400 | Refused | Already collapsed | Each new standby handed off its 184 seats |
| `34cc38d` with QUIC for clients: early replies, reads during handoffs, spare standbys, admission by delivery | 400 | 1.04 / 3.8; 0.69 / 1.2 without handoffs | 11 s, 38% refused | The CPU time and the packets of handoffs |
| The same, with TCP segments of 8,900 bytes | 400 | 1.13 / 3.3; 0.77 / 1.4 without handoffs | 1.6 / 7.8 s, 0.5% refused | Fewer packets |
| `6d47d2b`: promoted peers keep their seats | 400 | 1.74 / refused (1.2%) | 5 to 7 s, 17% refused | The median machine lost 17% of its CPU time, and link threads waited 30% of the time |
| The same, with link threads at nice -5 | 400 | 1.18 / 2.7 | 62% refused | After the fault, the rate fell from 250 to 100 at an unchanged demand |
| That, at a fixed 6 cells every 20 ms | 400 | 1.22 / refused (8%) | 6 s, 34% refused | Guards refused everywhere, probably because a core frame has at most 48 cells |

The last three ran at the same time on different machines with similar losses of CPU time, as did the two before them.

### What a read waited for while a machine was lost

The first row is the answer to question 1. Its machine had 2 relays, 2 guards and 12 leaves. The relays were replaced after 7.3 s, and until then 90% of the reads had a failed circuit. A read then took 3.0 s at the median.
The collapse came after the replacement: 1,100 handoffs, redialled links and 3.2 circuits for each planned one raised a machine's packets from 35,000 to 41,000 a second, while the link rate fell. Then 18 of 20 machines dropped packets,
and an epoch took 6 s. One of 20 machines holds 3 seats of about 0.8% of the shards (computed), which cannot be read until they are repaired.

### Wrong guesses

- **Capping the link rate would prevent the collapse.** Two slow relays of 31 are on a fifth of the circuits, so half of the reads needed a hedge. Its timeout followed the same late circuits, and those filled the guards' windows.
- **Replacing those relays would help by itself.** The first version collapsed at two thirds of the peak. Ten relays were replaced in 20 s, their successors' handoffs added 12,000 packets a second to every machine, and that made more relays slow.
- **Longer ticks would be a cheap way to fewer packets.** They saved about 2,000 of 24,000 a second.

## The first run

The build was `34cc38d` with QUIC for clients, on 250 machines with 300,000 users and 4 million records. The 57 machines with two relays had no guard and 10 peers, and 102 further designated peers were standbys.
The link rate was at most 300 cells a second. The load was a third of the peak for 20 s, two thirds for 20 s, and then the peak. **It collapsed within 30 s of the peak,** so it was stopped before its fault, and nothing was read back.

|  | Limit | A third of peak | Two thirds | Peak |
|---|---|---|---|---|
| Peers / reads / saves a second |  | 4000 / 1980 / 653 | 4000 / 4025 / 1346 | 4000 / 6017 / 2017 |
| **Read p50 / p90 / p99** | 500 / / 836 | 1094 / 1522 / 2998 | 1984 / 3487 / 12284 | 6701 / refused / refused |
| Save p50 / p99 | 1000 / 1604 | 2658 / 13671 | 5270 / refused | refused / refused |
| Reads / saves refused (%) | 0 | 0.00 / 0.15 | 0.35 / 2.77 | 23.63 / 52.42 |
| *Answered reads: a typical one; the slowest 1%* |  |  |  |  |
| Waiting for the directory | 0 | 5; 2653 | 24; 685 | 88; 796 |
| Until the first request | 0 | 0; 1 | 0; 1 | 0; 1 |
| Until the first member's reply | 500 | 914; 2105 | 1228; 5450 | 1605; 4637 |
| From then until the seventh | 0 | 165; 770 | 637; 6126 | 3065; 17345 |
| From then until the end | 0; 336 | 9; 1385 | 92; 3969 | 299; 7036 |
| Circuits sent, for each one planned | 1 | 1.01; 1.10 | 1.15; 1.67 | 1.55; 3.00 |
| Record size (KiB) |  | 50; 526 | 53; 339 | 59; 217 |
| *The slowest 1% of reads, by the first cause that applies (%)* |  |  |  |  |
| Waited for a connection or the directory |  | 42 | 36 | 26 |
| Met a handoff |  | 0 | 2 | 1 |
| A guard or a relay had no capacity |  | 11 | 23 | 65 |
| A circuit failed |  | 39 | 38 | 8 |
| A record over 256 KiB |  | 5 | 1 | 0 |
| A circuit was overdue |  | 1 | 0 | 0 |
| Needed a second round trip |  | 0 | 0 | 0 |
| None of these |  | 4 | 0 | 0 |
| *Reads by size: p50 / p99; p50 with the guard on the client's machine* |  |  |  |  |
| Up to 16 KiB | 503 | 1010 / 2289; 815 | 1854 / 9255; 1598 | 5681 / -; 4890 |
| Up to 256 KiB | 542 | 1154 / 2519; 982 | 1995 / 10973; 1818 | 7589 / -; 7026 |
| Up to 1024 KiB | 668 | 1463 / 5207; 1238 | 2833 / 43631; 2477 | 17988 / -; 27291 |
| Up to 2048 KiB | 836 | 1873 / 8133; 1516 | 3461 / -; 2567 | - / -; - |
| *Answered saves: a typical one; the slowest 1%* |  |  |  |  |
| Waiting for the directory | 0 | 11; 2334 | 30; 325 | 86; 416 |
| Until the first request | 0 | 107; 626 | 431; 1713 | 464; 1402 |
| Until the first member's reply | 500 | 1054; 2155 | 1303; 2870 | 1587; 2317 |
| From then until the seventh | 0 | 193; 2242 | 821; 2698 | 2704; 5477 |
| From then until the end | 500; 1104 | 1297; 11671 | 2620; 21652 | 6231; 27031 |
| Circuits sent, for each one planned | 1 | 1.07; 1.52 | 1.33; 1.80 | 1.83; 2.49 |
| Record size (KiB) |  | 68; 650 | 37; 429 | 27; 95 |
| *Inside a circuit: mean / p50 / p99* |  |  |  |  |
| Entry relay to member and back, short messages | 300 | 523 / 481 / 1095 | 871 / 651 / 3846 | 1424 / 962 / 7366 |
| The same from the middle relay | 200 | 350 / 326 / 809 | 602 / 422 / 3234 | 1013 / 597 / 6469 |
| The same from the exit relay | 100 | 184 / 170 / 481 | 319 / 202 / 2604 | 491 / 230 / 5209 |
| Waiting for the reply slot | 0 | 155 / 149 / 355 | 246 / 230 / 710 | 229 / 202 / 741 |
| One link's queue, long messages |  | 33 / 1 / 502 | 98 / 12 / 1049 | 247 / 25 / 4380 |
| A member's read |  | 10 / 10 / 19 | 11 / 13 / 25 | 10 / 10 / 25 |
| *Machines and peers* |  |  |  |  |
| The median machine: computing / kernel / disk / idle / stolen (%) |  | 27 / 27 / 1 / 39 / 2 | 36 / 32 / 2 / 26 / 2 | 42 / 34 / 1 / 19 / 2 |
| A leaf: CPU (%) / sent Mbit/s / frames used (%) |  | 10.8 / 4.3 / 27.1 | 12.7 / 6.3 / 37.9 | 12.2 / 8.1 / 30.8 |
| Its link thread: running / waiting for a core (%) |  | 2.6 / 5.0 | 2.6 / 7.9 | 2.8 / 10.9 |
| A relay: CPU (%) / sent Mbit/s / frames used (%) |  | 34.6 / 121.2 / 32.9 | 43.1 / 170.6 / 48.1 | 47.8 / 215.6 / 35.9 |
| Its link thread: running / waiting for a core (%) |  | 28.5 / 9.2 | 36.2 / 21.5 | 42.0 / 29.4 |
| A guard: CPU (%) / sent Mbit/s / frames used (%) |  | 16.4 / 15.7 / - | 20.8 / 30.0 / - | 23.8 / 31.2 / - |
| Its link thread: running / waiting for a core (%) |  | 5.1 / 9.7 | 6.0 / 18.2 | 6.2 / 23.9 |

Times are in ms. The limit is 5 links a round trip at 100 ms each, two round trips a save, and for the slowest 1% the largest record at 50 Mbit/s.

| Phase (s) | Half of the machines | 90% | The last | The last host |
|---|---|---|---|---|
| Preloading | 25.0 | 28.2 | 55.7 | 203 |
| Starting the peers | 18.4 | 18.5 | 20.0 | 135 |
| Signing the vouchers | 0.9 | 1.1 | 2.5 | 203 |
| Connecting the users | 7.2 | 10.9 | 21.1 | 135 |
| Writing the releases | 7.8 | 12.3 | 22.9 | 182 |
| A machine's own read p99, at a third of peak | 2.4 | 3.7 | 20.6 | 135 |

| Latest ticks and reads of Peak | Cores for peers | Relays | Own reads | Their p99 (ms) | Computing (%) | Kernel (%) | Stolen (%) | Idle (%) | The lab (%) | Sent Mbit/s | Packets/s | Dropped/s | Link threads waiting (%) | Tick lag p99 (ms) | Long queue (ms) | Store sync (ms) |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The median machine | - | 1 | 483 | - | 42 | 34 | 2 | 19 | 18 | 479 | 30422 | 0 | 14 | 14 | 237 | 3.1 |
| Host 203 | - | 0 | 481 | - | 16 | 14 | 60 | 7 | 18 | 90 | 8152 | 0 | 22 | 53 | 220 | 40.7 |
| Host 44 | - | 1 | 491 | - | 33 | 31 | 22 | 12 | 13 | 415 | 27613 | 0 | 25 | 41 | 1269 | 12.1 |
| Host 61 | - | 2 | 500 | - | 45 | 39 | 3 | 12 | 17 | 617 | 34317 | 0 | 21 | 37 | 225 | 5.2 |
| Host 248 | - | 2 | 446 | - | 40 | 32 | 1 | 26 | 17 | 615 | 32753 | 0 | 8 | 9 | 194 | 1.7 |

### Why the last ones were last

| From second | Read p50 (ms) | Reads with a failed circuit (%) | Relays replaced | Handoffs so far | Packets a second, median machine | Tunnel's CPU time, median / 90th percentile (%) |
|---|---|---|---|---|---|---|
| 0 | 1,012 | 13 | 65, with the set-up | 0 | 21,000 | 74 / 89 |
| 20 | 1,921 | 77 | 33 | 340 | 27,000 | 81 / 97 |
| 40 | 4,150 | 89 | 31 | 1,800 | 29,000 | 93 / 98 |
| 60 | Refused | 48 | 13 | 2,800 | 32,000 | 94 / 99 |

1. **The tunnels were saturated, and queued instead of dropping.** The same traffic cost a tunnel more with 249 other machines than with 24: 74 against 58% of a core at a third of the peak. At peak, the round trip over one link was 5.2 s at p99.
2. **The network replaced relays that were only queueing.** It replaced 193 and marked 287 peers as slow, most of the first 65 while 300,000 clients connected in 7 s. Each change failed circuits, and moved a relay onto a machine that already had one.
3. **Guards then stopped admitting.** They refused 144,000 operations while the use of the frames fell to 10%.
4. **The directory stopped** at second 65, and did not resume in 25 s. Its authorities had 1,700 connections each, and were on the busiest machines. Small TCP packets then rose to 19,000 a second on the one machine that counted them.
5. **Two costs grow with the peer count.** An idle leaf's storage thread took 4.5% of a core, against 2.0% among 400 peers. A machine's clients took 1.4 cores at peak, against 0.9.

The checker reported 5 reads of content that no write in the history had. The lab then left out the writes that had not ended when a host was stopped, and the two such reads that were examined ended in the collapse, so those writes are the probable cause.
That is unproven, because the histories were not kept. The lab now records such writes as crashed.

## 1,600 peers

The first run led to these changes, which were measured only together:

- A stalled relay is avoided and not replaced, and a promoted peer keeps its seats.
- Leaf links have longer ticks, and direct links use the path's MTU.
- Link threads have a higher priority, and storage threads a lower one. Placement is computed again only when a change reaches a committee.
- Reports to the authorities are sent on a change, and the ceiling of the link rate no longer falls step by step.

The build was `c086ec9` with the changes that became `9a9fa1d` and `955415b`, on 102 machines with 120,000 users and 1.6 million records. The peak began at second 35. At second 90 a machine with a relay, 3 guards and 13 leaves lost its power,
and from 110 to 134 s 1,600 releases fell due. The columns cover the seconds 0 to 10, 50 to 90, 90 to 110 and 110 to 140. **It did not collapse.**

|  | Limit | A third of peak | Peak | A machine lost | A storm too |
|---|---|---|---|---|---|
| Peers / reads / saves a second |  | 1600 / 784 / 265 | 1600 / 2404 / 799 | 1600 / 2387 / 814 | 1600 / 2389 / 795 |
| **Read p50 / p90 / p99** | 500 / / 836 | 792 / 1200 / 3360 | 1005 / 1461 / 13285 | 1052 / 1668 / refused | 1149 / 5044 / refused |
| Save p50 / p99 | 1000 / 1604 | 2016 / 6293 | 2434 / 24268 | 2603 / refused | 3273 / refused |
| Reads / saves refused (%) | 0 | 0.00 / 0.00 | 0.77 / 0.88 | 1.57 / 1.98 | 3.62 / 3.98 |
| *Answered reads: a typical one; the slowest 1%* |  |  |  |  |  |
| Waiting for the directory | 0 | 2; 4193 | 8; 1542 | 12; 1685 | 17; 9031 |
| Until the first request | 0 | 0; 3 | 0; 2 | 0; 2 | 0; 1 |
| Until the first member's reply | 500 | 666; 1068 | 756; 5864 | 756; 6872 | 889; 13667 |
| From then until the seventh | 0 | 124; 211 | 234; 2358 | 263; 2240 | 221; 5415 |
| From then until the end | 0; 336 | 2; 492 | 5; 1012 | 8; 1103 | 14; 929 |
| Circuits sent, for each one planned | 1 | 1.00; 1.06 | 1.00; 1.23 | 1.01; 1.21 | 1.00; 1.56 |
| Record size (KiB) |  | 19; 237 | 24; 308 | 24; 248 | 76; 109 |
| *The slowest 1% of reads, by the first cause that applies (%)* |  |  |  |  |  |
| Waited for a connection or the directory |  | 85 | 94 | 95 | 98 |
| Met a handoff |  | 0 | 0 | 0 | 0 |
| A guard or a relay had no capacity |  | 0 | 0 | 0 | 0 |
| A circuit failed |  | 3 | 4 | 1 | 0 |
| A record over 256 KiB |  | 13 | 1 | 3 | 1 |
| A circuit was overdue |  | 0 | 0 | 0 | 0 |
| Needed a second round trip |  | 0 | 0 | 0 | 0 |
| None of these |  | 0 | 1 | 0 | 0 |
| *Reads by size: p50 / p99; p50 with the guard on the client's machine* |  |  |  |  |  |
| Up to 16 KiB | 503 | 726 / 2203; 608 | 911 / 8769; 786 | 913 / -; 766 | 1093 / -; 988 |
| Up to 256 KiB | 542 | 979 / 3436; 846 | 1121 / 14680; 1003 | 1131 / -; 1022 | 1185 / -; 1052 |
| Up to 1024 KiB | 668 | 1169 / 6172; 1169 | 1244 / -; 1067 | 1232 / -; 1066 | 1414 / -; 1149 |
| Up to 2048 KiB | 836 | 1456 / 5755; 1267 | 1425 / 29685; 1189 | 1432 / -; 2118 | 1727 / -; 1493 |
| *Answered saves: a typical one; the slowest 1%* |  |  |  |  |  |
| Waiting for the directory | 0 | 4; 2834 | 15; 1432 | 29; 3178 | 49; 6329 |
| Until the first request | 0 | 2; 883 | 2; 1341 | 3; 807 | 392; 1778 |
| Until the first member's reply | 500 | 921; 1262 | 1148; 4492 | 1153; 3851 | 1182; 9176 |
| From then until the seventh | 0 | 148; 263 | 84; 781 | 118; 1612 | 113; 3321 |
| From then until the end | 500; 1104 | 947; 2926 | 1182; 7063 | 1280; 12186 | 1374; 10436 |
| Circuits sent, for each one planned | 1 | 1.04; 1.03 | 1.11; 1.26 | 1.10; 1.46 | 1.10; 1.38 |
| Record size (KiB) |  | 79; 409 | 77; 458 | 106; 227 | 53; 164 |
| *Inside a circuit: mean / p50 / p99* |  |  |  |  |  |
| Entry relay to member and back, short messages | 300 | 402 / 371 / 921 | 520 / 404 / 3683 | 521 / 404 / 3683 | 564 / 422 / 4016 |
| The same from the middle relay | 200 | 274 / 262 / 680 | 360 / 274 / 2966 | 359 / 274 / 2840 | 399 / 286 / 3683 |
| The same from the exit relay | 100 | 152 / 143 / 422 | 204 / 149 / 1763 | 206 / 149 / 1689 | 243 / 156 / 3527 |
| Waiting for the reply slot | 0 | 169 / 120 / 502 | 252 / 211 / 502 | 238 / 185 / 524 | 280 / 262 / 502 |
| One link's queue, long messages |  | 26 / 5 / 299 | 38 / 9 / 326 | 30 / 9 / 220 | 45 / 9 / 422 |
| A member's read |  | 82 / 2 / 921 | 42 / 2 / 524 | 33 / 2 / 387 | 33 / 2 / 404 |
| *Machines and peers* |  |  |  |  |  |
| The median machine: computing / kernel / disk / idle / stolen (%) |  | 14 / 19 / 1 / 57 / 7 | 27 / 26 / 2 / 34 / 8 | 30 / 27 / 2 / 32 / 6 | 32 / 28 / 2 / 29 / 6 |
| A leaf: CPU (%) / sent Mbit/s / frames used (%) |  | 5.2 / 3.8 / 25.5 | 8.3 / 9.7 / 32.0 | 10.6 / 11.7 / 30.0 | 10.9 / 11.0 / 29.9 |
| Its link thread: running / waiting for a core (%) |  | 1.8 / 1.8 | 1.9 / 3.4 | 1.9 / 3.6 | 1.9 / 4.1 |
| A relay: CPU (%) / sent Mbit/s / frames used (%) |  | 25.7 / 114.6 / 29.4 | 41.7 / 268.8 / 41.9 | 40.3 / 270.2 / 40.8 | 39.1 / 258.6 / 40.6 |
| Its link thread: running / waiting for a core (%) |  | 24.0 / 5.1 | 35.9 / 12.8 | 35.2 / 15.1 | 34.3 / 17.8 |
| A guard: CPU (%) / sent Mbit/s / frames used (%) |  | 13.0 / 11.4 / - | 21.9 / 36.9 / - | 21.7 / 39.3 / 0.0 | 21.5 / 37.1 / - |
| Its link thread: running / waiting for a core (%) |  | 4.8 / 4.6 | 6.0 / 9.4 | 5.8 / 10.4 | 5.6 / 11.8 |

Times are in ms. The limit is 5 links a round trip at 100 ms each, two round trips a save, and for the slowest 1% the largest record at 50 Mbit/s.

| Phase of Peak (s) | Half of the machines | 90% | The last | The last host |
|---|---|---|---|---|
| Preloading | 14.9 | 20.9 | 43.2 | 7 |
| Starting the peers | 17.4 | 17.5 | 17.7 | 41 |
| Signing the vouchers | 0.5 | 0.7 | 1.3 | 53 |
| Connecting the users | 13.6 | 14.4 | 19.7 | 8 |
| Writing the releases | 11.2 | 14.3 | 25.2 | 1 |
| Ending the last operations | 7.9 | 24.6 | never | 74 |
| A machine's own read p99 | 2.7 | 3.7 | never | 7 |

| Latest ticks and reads of Peak | Cores for peers | Relays | Own reads | Their p99 (ms) | Computing (%) | Kernel (%) | Stolen (%) | Idle (%) | The lab (%) | Sent Mbit/s | Packets/s | Dropped/s | Link threads waiting (%) | Tick lag p99 (ms) | Long queue (ms) | Store sync (ms) |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The median machine | - | 1 | 951 | 2695 | 27 | 26 | 8 | 34 | 10 | 548 | 22455 | 0 | 4 | 4 | 33 | 2.5 |
| Host 7 | - | 1 | 995 | - | 17 | 14 | 63 | 3 | 9 | 290 | 15700 | 1102 | 25 | 106 | 559 | 163.1 |
| Host 73 | - | 2 | 930 | 18055 | 20 | 18 | 50 | 8 | 13 | 379 | 14878 | 569 | 16 | 68 | 346 | 41.9 |
| Host 39 | - | 1 | 973 | 9819 | 26 | 21 | 38 | 12 | 12 | 524 | 22824 | 245 | 13 | 42 | 55 | 29.8 |

### Why the last ones were last

1. **A few machines could not run their own clients.** Host 7 lost 63% of its CPU time, and had 876 of the 962 slowest reads at peak. Real clients would not share a machine with 17 peers. Without the clients of the 5 machines that lost over 40%,
   the peak had a read p99 of 3.2 s and no refusal to two decimal places, and without their guards too, 2.5 s. Those figures are a diagnosis, and not the result.
2. **The same machines' leaves and relays delay the reply slots.** The round trip over one link had a median of 149 ms, and over 1 s at p99. A small read waited 240 ms from its first reply to its seventh.
3. **The storm slowed more machines' clients.** Each machine also runs 150 clients that fetch every envelope. The median release arrived after 9.4 s, and 52 of 1,515 had not arrived when the run was stopped, 30 s after the last deadline.
4. **The machines mostly had room.** The median one was a third idle and sent 22,000 packets a second, against 30,000 in the first run. Only 17 relays were replaced.

No answer was wrong. The run was stopped 25 s after its load, so it read back few records, and the checker lists the others. It also lists 27 releases as not collectable. In the three that were examined, the only attempt was a refused one
before the envelope had arrived, and the final one was never made. The stores held the 1.3 million unread records on 9 members, apart from 2 shards with 8.

| New `tiwa` processes at peak, 4 KiB (s) | `init`, with 1,000 tokens | `get` | Overwrite | New name |
|---|---|---|---|---|
| 1,600 peers, four runs each | 6.4 | 1.3 to 1.9 | 2.7 to 7.1 | 5.0 to 7.9 |

`955415b` then ran on 400 peers, whose median machine lost 16% of its CPU time. From second 40 to 70, at peak, its read p99 was 1.9 to 2.1 s. It had 7.0 s in the next 10 s, while four machines dropped packets.
After a power loss, which there takes 4% of the peers, read p50 was 2.8 s and 1 to 4% were refused, and 30 s later it was 1.8 s.

## The second run

A first attempt's 254 machines did not start, which cost 107 core-hours. Then `753cbb6` ran `workloads/full-size-storm.json` on 250 machines, with 300,000 users and 4 million records. The peak lasted from second 40 to 220.
At second 100 a machine with a relay and 2 guards lost its power, and from 150 to 210 s 10,000 releases fell due. A partition of a fifth of the peers was omitted, and 20 million records did not fit the budget.
The columns cover the seconds 10 to 20, 50 to 100, 100 to 150, 150 to 220 and 250 to 270. **It misses every latency target, degraded steadily, and did not recover when the load fell.**

**The set-up was flawed.** Five machines ended their preload after the start, one after 90 s, so 34 peers were removed and 2,800 handoffs began before the load. Most machines wrote their releases into the timed part, and the users of three stopped with an error.

|  | Limit | A third of peak | Peak | A machine lost | A storm too | A third again |
|---|---|---|---|---|---|---|
| Peers / reads / saves a second |  | 4000 / 1943 / 637 | 4000 / 5906 / 1967 | 4000 / 5881 / 1973 | 4000 / 5893 / 1976 | 4000 / 1923 / 636 |
| **Read p50 / p90 / p99** | 500 / / 836 | 1261 / 25779 / refused | 1510 / refused / refused | 2399 / refused / refused | 12739 / refused / refused | 26469 / refused / refused |
| Save p50 / p99 | 1000 / 1604 | 3485 / refused | 4126 / refused | 6657 / refused | 30621 / refused | refused / refused |
| Reads / saves refused (%) | 0 | 3.56 / 6.27 | 10.39 / 12.57 | 19.13 / 24.03 | 28.10 / 37.64 | 36.23 / 68.06 |
| *Answered reads: a typical one; the slowest 1%* |  |  |  |  |  |  |
| Waiting for the directory | 0 | 13; 76169 | 27; 46606 | 112; 89253 | 1311; 84747 | 1676; 23155 |
| Until the first request | 0 | 0; 0 | 0; 1 | 1; 1 | 1; 1 | 1; 1 |
| Until the first member's reply | 500 | 1040; 10422 | 1109; 14631 | 1236; 13070 | 2189; 10113 | 2113; 8856 |
| From then until the seventh | 0 | 179; 5487 | 289; 12460 | 511; 11494 | 2261; 14528 | 11481; 16552 |
| From then until the end | 0; 336 | 12; 1045 | 27; 1452 | 97; 3868 | 594; 8745 | 1770; 4481 |
| Circuits sent, for each one planned | 1 | 1.01; 1.13 | 1.01; 1.43 | 1.02; 1.66 | 1.20; 2.19 | 2.28; 2.53 |
| Record size (KiB) |  | 97; 35 | 56; 37 | 88; 58 | 107; 101 | 80; 85 |
| *The slowest 1% of reads, by the first cause that applies (%)* |  |  |  |  |  |  |
| Waited for a connection or the directory |  | 100 | 98 | 99 | 99 | 92 |
| Met a handoff |  | 0 | 0 | 0 | 0 | 1 |
| A guard or a relay had no capacity |  | 0 | 0 | 0 | 0 | 7 |
| A circuit failed |  | 0 | 1 | 0 | 0 | 0 |
| A record over 256 KiB |  | 0 | 1 | 0 | 0 | 0 |
| A circuit was overdue |  | 0 | 0 | 0 | 0 | 0 |
| Needed a second round trip |  | 0 | 0 | 0 | 0 | 0 |
| None of these |  | 0 | 0 | 0 | 0 | 0 |
| *Reads by size: p50 / p99; p50 with the guard on the client's machine* |  |  |  |  |  |  |
| Up to 16 KiB | 503 | 1104 / -; 789 | 1430 / -; 1203 | 2195 / -; 1942 | 11487 / -; 9217 | 24573 / -; 18808 |
| Up to 256 KiB | 542 | 1302 / -; 1123 | 1547 / -; 1358 | 2394 / -; 2055 | 12941 / -; 8517 | 27964 / -; 23265 |
| Up to 1024 KiB | 668 | 1594 / -; 1252 | 2193 / -; 1714 | 3724 / -; 2737 | 24596 / -; 19881 | 39419 / -; 16448 |
| Up to 2048 KiB | 836 | 2061 / -; 1705 | 3002 / -; 2833 | 4626 / -; 4551 | - / -; - | - / -; 19020 |
| *Answered saves: a typical one; the slowest 1%* |  |  |  |  |  |  |
| Waiting for the directory | 0 | 68; 51129 | 44; 24997 | 184; 51563 | 1376; 65618 | 1835; 12998 |
| Until the first request | 0 | 873; 1786 | 676; 2088 | 566; 3281 | 940; 2844 | 984; 1479 |
| Until the first member's reply | 500 | 1156; 7853 | 1239; 10545 | 1349; 13608 | 2248; 10259 | 2302; 6276 |
| From then until the seventh | 0 | 73; 3065 | 237; 5949 | 567; 9772 | 2132; 13094 | 10263; 15074 |
| From then until the end | 500; 1104 | 1240; 21214 | 1653; 27100 | 2501; 28618 | 6226; 22257 | 16679; 19678 |
| Circuits sent, for each one planned | 1 | 1.07; 1.19 | 1.15; 1.49 | 1.21; 1.60 | 1.31; 2.36 | 2.58; 2.70 |
| Record size (KiB) |  | 56; 57 | 30; 56 | 42; 31 | 94; 23 | 30; 25 |
| *Inside a circuit: mean / p50 / p99* |  |  |  |  |  |  |
| Entry relay to member and back, short messages | 300 | 553 / 441 / 2966 | 843 / 572 / 4988 | 1015 / 623 / 5209 | 1549 / 882 / 6755 | 3103 / 3234 / 8389 |
| The same from the middle relay | 200 | 376 / 299 / 2190 | 558 / 371 / 4380 | 660 / 387 / 4776 | 961 / 502 / 5209 | 2109 / 1483 / 6755 |
| The same from the exit relay | 100 | 210 / 163 / 1194 | 290 / 185 / 3683 | 324 / 185 / 4016 | 394 / 211 / 4194 | 834 / 240 / 4988 |
| Waiting for the reply slot | 0 | 244 / 185 / 524 | 232 / 240 / 460 | 234 / 240 / 481 | 202 / 202 / 460 | 167 / 163 / 502 |
| One link's queue, long messages |  | 47 / 8 / 441 | 68 / 13 / 1143 | 70 / 13 / 1360 | 109 / 15 / 2008 | 136 / 14 / 2494 |
| A member's read |  | 87 / 2 / 1143 | 58 / 2 / 882 | 57 / 2 / 962 | 57 / 2 / 1247 | 51 / 2 / 1247 |
| *Machines and peers* |  |  |  |  |  |  |
| The median machine: computing / kernel / disk / idle / stolen (%) |  | 26 / 27 / 2 / 40 / 3 | 39 / 31 / 2 / 24 / 2 | 42 / 31 / 1 / 22 / 2 | 46 / 32 / 1 / 17 / 2 | 42 / 33 / 1 / 19 / 2 |
| A leaf: CPU (%) / sent Mbit/s / frames used (%) |  | 8.6 / 4.7 / 30.0 | 10.1 / 8.5 / 33.8 | 11.4 / 9.3 / 29.6 | 13.2 / 9.8 / 26.8 | 16.2 / 12.0 / 13.6 |
| Its link thread: running / waiting for a core (%) |  | 1.8 / 3.1 | 2.2 / 4.8 | 2.1 / 5.0 | 1.9 / 5.1 | 1.7 / 4.6 |
| A relay: CPU (%) / sent Mbit/s / frames used (%) |  | 40.2 / 121.2 / 39.2 | 52.1 / 239.6 / 44.1 | 48.0 / 233.8 / 39.6 | 43.0 / 209.0 / 34.1 | 38.2 / 194.5 / 17.6 |
| Its link thread: running / waiting for a core (%) |  | 31.8 / 11.7 | 45.3 / 23.2 | 43.5 / 24.9 | 39.9 / 27.7 | 36.4 / 24.1 |
| A guard: CPU (%) / sent Mbit/s / frames used (%) |  | 20.0 / 19.8 / - | 24.8 / 35.6 / - | 23.6 / 31.5 / 0.0 | 23.2 / 25.2 / - | 22.4 / 15.2 / - |
| Its link thread: running / waiting for a core (%) |  | 5.3 / 7.4 | 6.2 / 11.6 | 5.9 / 12.1 | 5.4 / 13.4 | 5.1 / 12.7 |

Times are in ms. The limit is 5 links a round trip at 100 ms each, two round trips a save, and for the slowest 1% the largest record at 50 Mbit/s.

| Phase of Peak (s) | Half of the machines | 90% | The last | The last host |
|---|---|---|---|---|
| Preloading | 27.6 | 33.6 | 90.1 | 230 |
| Starting the peers | 26.7 | 26.9 | 51.5 | 230 |
| Signing the vouchers | 1.8 | 2.4 | 9.2 | 29 |
| Connecting the users | 18.7 | 24.9 | never | 230 |
| Writing the releases | 31.8 | 54.4 | never | 230 |
| Ending the last operations | never | never | never | 248 |
| A machine's own read p99 | 8.7 | never | never | 246 |

| Latest ticks and reads of Peak | Cores for peers | Relays | Own reads | Their p99 (ms) | Computing (%) | Kernel (%) | Stolen (%) | Idle (%) | The lab (%) | Sent Mbit/s | Packets/s | Dropped/s | Link threads waiting (%) | Tick lag p99 (ms) | Long queue (ms) | Store sync (ms) |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The median machine | - | 1 | 1203 | 7799 | 39 | 31 | 2 | 24 | 17 | 499 | 25620 | 0 | 7 | 9 | 66 | 3.3 |
| Host 230 | - | 0 | 0 | - | - | - | - | - | - | - | - | - | - | - | - | - |
| Host 21 | - | 1 | 1304 | - | 29 | 29 | 26 | 12 | 9 | 419 | 20737 | 5 | 17 | 48 | 87 | 44.3 |
| Host 62 | - | 1 | 1151 | - | 31 | 36 | 25 | 7 | 8 | 271 | 22065 | 6 | 17 | 46 | 225 | 37.0 |
| Host 246 | - | 1 | 1212 | - | 30 | 27 | 30 | 9 | 12 | 389 | 14529 | 0 | 13 | 39 | 111 | 28.2 |

### Why the last ones were last

1. **Some machines' clients fell behind, and stayed behind.** At peak, 38 of the 245 machines with reads had over a tenth of them refused, and 97% of all refusals. Their median was 14% idle and lost 12% of its CPU time, against 26 and 1% for the others, which had 0.35% refused.
   Nearly all of the refused reads had waited for a connection or the directory, and the load generator's own scheduler ran 58 s late at p99 over the run. The probable cause is that a machine's 1,200 clients each verify every epoch while they have an operation open, so a backlog
   adds work. A [later profile](client-cost.md) confirmed half of that. [An earlier run](scale.md#the-second-4000-peer-run) failed alike, and the guess that the compact view had removed this was wrong.
2. **Handoffs never stopped.** There were 17,752, against about 8,000 for the run's 30 departures and their joins (computed). The directory marked 144 peers as silent and removed 104, of which 47 at most had left. A member's read took 0.9 s at p99, which was not explained.
3. **The directory slowed** from 2.3 epochs a second to 0.3 after the power loss, and to under 0.1 after the storm. An authority had 3,000 connections. Repairs then stalled: 1,590 of 4,325 shards that lost a member were unrepaired at the end.
4. **The tunnels were near their limit throughout.** The median one used 81% of a core at peak, and 92% after the storm, although the load had fallen to a third. The link rate stayed at 200 cells a second or below.

No read returned a wrong or stale version, and no record had under 5 live shares. The stores held all 2.9 million unread records on at least 7 members. The run was stopped 40 s after its load, before it had read the other 1.2 million back.
By then 5,091 of 9,064 due releases had not reached all their recipients, 100 s after the last deadline, and the last attempt to collect 650 had failed. **The run therefore confirms neither the durability of those records nor the 10 minutes of P4.**

New `tiwa` processes took 11 s for `init`, 3.0 to 4.3 s for `get`, 6.1 to 8.0 s for an overwrite and 6.2 to 10.4 s for a new name, in four runs each at peak.

## What stands in the way

1. The load generator: clients that share a machine should share the epochs that they verify, or have machines of their own.
2. The directory's speed under thousands of handoffs and connections, and false silences on saturated machines.
3. A start that waits for every machine's preload, instead of a fixed time.

Nothing here supports an estimate for ten times the peers. All runs on this page took 966 core-hours.
