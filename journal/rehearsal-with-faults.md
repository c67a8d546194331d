# A rehearsal of the full-size faults on 320 peers

## Questions

The [second full-size run](relay-core-at-4000-peers.md#the-second-run) failed, and its causes were since changed in simulation and on one machine. One machine has neither real loss nor hosts that fail together.

1. What are the read and save latencies at peak under real loss now?
2. Does the network return to them within a minute after a host's power loss, a storm of releases, a partition of a fifth of its peers and twice the peak? No run on several machines has had a partition.
3. Does every step of the full-size procedure work, up to reading the records back?

320 peers on 20 machines are the smallest network that has the rules of a large one, and 16 peers on each machine. The budget allowed one run of 12 minutes, and none at full size.

## Method

The build was `d23b8dad`, and the machines and links those of the [larger runs](relay-core-at-4000-peers.md#method). Hosts 10 to 14 had no users, so each other host had 1,600. It is one run.
The workload was `workloads/full-size-faults.json` with 62 records a shard, a `designated_fraction` of 0.26, a link rate of at most 300 cells a second, and these times:

| Second | Event | Column |
|---|---|---|
| 20 | The peak begins. A peer departs at 27 s, 137 s and 247 s | 20 to 70 |
| 75 | Host 14 is cut off and loses its power: 13 leaves, 2 guards and a relay. From 100 to 140 s, 540 releases fall due | 80 to 150 |
| 154 | Hosts 10 to 13 are cut off: 64 peers, with 3 authorities and 8 guards | 160 to 210 |
| 214 | They return | 220 to 270 |
| 270 | Zipf exponent 0.8 for 20 s, then 1.5 and 2 times the peak for 10 s each | |
| 310 | The peak again | 320 to 330 |

## Results

|  | Limit | Peak | A host lost, and a storm | A fifth cut off | Healed | After twice the peak |
|---|---|---|---|---|---|---|
| Peers / reads / saves a second |  | 320 / 479 / 162 | 320 / 476 / 160 | 320 / 478 / 159 | 320 / 479 / 160 | 320 / 488 / 161 |
| **Read p50 / p90 / p99** | 500 / / 836 | 676 / 869 / 1140 | 702 / 930 / 1605 | 970 / refused / refused | 11537 / refused / refused | 747 / 1097 / refused |
| Save p50 / p99 | 1000 / 1604 | 1622 / 3237 | 1645 / 3343 | 2527 / refused | 21007 / refused | 1745 / refused |
| Reads / saves refused (%) | 0 | 0.00 / 0.00 | 0.51 / 0.37 | 41.22 / 31.87 | 39.08 / 41.87 | 3.28 / 3.05 |
| *Answered reads: a typical one; the slowest 1%* |  |  |  |  |  |  |
| Waiting for the directory | 0 | 3; 23 | 4; 104 | 19; 366 | 766; 4210 | 8; 32 |
| Until the first request | 0 | 0; 0 | 0; 0 | 0; 1 | 1; 1 | 0; 0 |
| Until the first member's reply | 500 | 597; 775 | 606; 825 | 609; 880 | 2201; 5422 | 627; 794 |
| From then until the seventh | 0 | 73; 113 | 80; 231 | 96; 252 | 1430; 5748 | 97; 479 |
| From then until the end | 0; 336 | 2; 380 | 10; 543 | 52; 1223 | 495; 25480 | 5; 848 |
| Circuits sent, for each one planned | 1 | 1.00; 1.00 | 1.00; 1.02 | 1.00; 1.07 | 1.19; 5.60 | 1.01; 1.01 |
| Record size (KiB) |  | 26; 1126 | 38; 827 | 44; 976 | 114; 573 | 39; 933 |
| *The slowest 1% of reads, by the first cause that applies (%)* |  |  |  |  |  |  |
| Waited for a connection or the directory |  | 0 | 3 | 1 | 36 | 0 |
| Met a handoff |  | 0 | 0 | 5 | 1 | 0 |
| A guard or a relay had no capacity |  | 1 | 9 | 1 | 63 | 100 |
| A circuit failed |  | 0 | 46 | 94 | 0 | 0 |
| A record over 256 KiB |  | 80 | 35 | 0 | 0 | 0 |
| A circuit was overdue |  | 0 | 0 | 0 | 0 | 0 |
| Needed a second round trip |  | 3 | 2 | 0 | 0 | 0 |
| None of these |  | 16 | 4 | 0 | 0 | 0 |
| *Reads by size: p50 / p99; p50 with the guard on the client's machine* |  |  |  |  |  |  |
| Up to 16 KiB | 503 | 635 / 937; 528 | 646 / 1166; 533 | 865 / -; 718 | 8498 / -; 9028 | 678 / -; 560 |
| Up to 256 KiB | 542 | 734 / 1017; 624 | 738 / 1401; 624 | 1008 / -; 753 | 17929 / -; 18523 | 819 / -; 693 |
| Up to 1024 KiB | 668 | 878 / 1302; 729 | 879 / 2635; 718 | 1784 / -; 1784 | - / -; - | 1060 / -; 779 |
| Up to 2048 KiB | 836 | 1049 / 1808; 868 | 1056 / 2403; 897 | 2338 / -; 1298 | - / -; - | 1379 / -; 826 |
| *Answered saves: a typical one; the slowest 1%* |  |  |  |  |  |  |
| Waiting for the directory | 0 | 5; 35 | 10; 62 | 39; 30154 | 750; 26010 | 21; 6995 |
| Until the first request | 0 | 2; 618 | 6; 800 | 83; 92 | 821; 430 | 2; 483 |
| Until the first member's reply | 500 | 741; 828 | 759; 936 | 744; 1620 | 2122; 5350 | 760; 840 |
| From then until the seventh | 0 | 118; 125 | 104; 182 | 151; 8528 | 1373; 7024 | 144; 270 |
| From then until the end | 500; 1104 | 757; 2208 | 766; 1693 | 928; 27052 | 4050; 25158 | 798; 1825 |
| Circuits sent, for each one planned | 1 | 1.01; 1.09 | 1.00; 1.01 | 1.01; 5.79 | 1.33; 2.54 | 1.00; 1.02 |
| Record size (KiB) |  | 62; 927 | 73; 689 | 105; 266 | 129; 433 | 64; 693 |
| *Inside a circuit: mean / p50 / p99* |  |  |  |  |  |  |
| Entry relay to member and back, short messages | 300 | 368 / 371 / 524 | 367 / 371 / 524 | 367 / 371 / 524 | 1511 / 651 / 7366 | 371 / 387 / 481 |
| The same from the middle relay | 200 | 251 / 251 / 371 | 249 / 251 / 371 | 248 / 251 / 387 | 977 / 404 / 5932 | 251 / 262 / 340 |
| The same from the exit relay | 100 | 138 / 137 / 220 | 136 / 137 / 211 | 140 / 137 / 230 | 457 / 202 / 4380 | 137 / 137 / 194 |
| Waiting for the reply slot | 0 | 87 / 58 / 340 | 88 / 66 / 355 | 101 / 78 / 441 | 230 / 211 / 572 | 98 / 81 / 299 |
| One link's queue, long messages |  | 20 / 6 / 178 | 18 / 6 / 156 | 36 / 7 / 572 | 160 / 11 / 2840 | 17 / 6 / 143 |
| A member's read |  | 28 / 2 / 441 | 23 / 2 / 355 | 43 / 2 / 651 | 93 / 2 / 3097 | 19 / 2 / 299 |
| *Machines and peers* |  |  |  |  |  |  |
| The median machine: computing / kernel / disk / idle / stolen (%) |  | 30 / 26 / 3 / 37 / 3 | 31 / 25 / 2 / 40 / 2 | 34 / 26 / 2 / 36 / 3 | 47 / 34 / 2 / 15 / 3 | 33 / 27 / 3 / 34 / 2 |
| A leaf: CPU (%) / sent Mbit/s / frames used (%) |  | 9.2 / 11.7 / 27.5 | 8.1 / 11.2 / 29.2 | 8.6 / 9.0 / 34.9 | 19.5 / 18.3 / 22.9 | 8.8 / 11.5 / 27.4 |
| Its link thread: running / waiting for a core (%) |  | 2.2 / 2.0 | 2.3 / 1.9 | 2.1 / 2.2 | 2.0 / 4.5 | 2.5 / 2.4 |
| A relay: CPU (%) / sent Mbit/s / frames used (%) |  | 35.3 / 235.5 / 40.0 | 35.8 / 241.7 / 39.9 | 30.1 / 187.2 / 42.0 | 30.3 / 120.3 / 37.9 | 39.6 / 239.0 / 40.6 |
| Its link thread: running / waiting for a core (%) |  | 33.8 / 9.8 | 34.8 / 9.0 | 28.7 / 10.8 | 27.1 / 26.2 | 37.7 / 14.2 |
| A guard: CPU (%) / sent Mbit/s / frames used (%) |  | 19.7 / 33.3 / - | 19.3 / 35.2 / - | 19.3 / 33.3 / - | 22.3 / 24.9 / - | 19.3 / 34.9 / - |
| Its link thread: running / waiting for a core (%) |  | 4.8 / 3.6 | 5.0 / 3.4 | 4.6 / 4.2 | 3.9 / 8.4 | 4.7 / 4.1 |

Times are in ms. The limit is 5 links a round trip at 100 ms each, two round trips a save, and for the slowest 1% the largest record at 50 Mbit/s.

| Phase of Peak (s) | Half of the machines | 90% | The last | The last host |
|---|---|---|---|---|
| Preloading | 18.0 | 19.9 | 29.2 | 13 |
| Starting the peers | 5.0 | 5.4 | 5.4 | 5 |
| Signing the vouchers | 3.1 | 3.4 | 3.7 | 2 |
| Connecting the users | 27.8 | 28.3 | 28.3 | 19 |
| Writing the releases | 13.8 | 17.8 | 18.7 | 19 |
| Ending the last operations | 2.4 | 3.5 | 34.5 | 0 |
| A machine's own read p99 | 1.1 | 1.2 | 1.3 | 6 |

| Latest ticks and reads of Peak | Cores for peers | Relays | Own reads | Their p99 (ms) | Computing (%) | Kernel (%) | Stolen (%) | Idle (%) | The lab (%) | Sent Mbit/s | Packets/s | Dropped/s | Link threads waiting (%) | Tick lag p99 (ms) | Long queue (ms) | Store sync (ms) |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The median machine | - | 2 | 1573 | 1097 | 30 | 26 | 3 | 37 | 13 | 628 | 19051 | 0 | 3 | 3 | 19 | 2.0 |
| Host 14 | - | 1 | 0 | - | 18 | 21 | 11 | 47 | 0 | 456 | 12927 | 27 | 2 | 13 | 25 | 3.6 |
| Host 7 | - | 2 | 1630 | 1208 | 38 | 32 | 3 | 24 | 13 | 637 | 22550 | 0 | 7 | 8 | 20 | 4.3 |
| Host 2 | - | 2 | 1573 | 1198 | 33 | 29 | 7 | 29 | 13 | 628 | 21709 | 0 | 6 | 7 | 18 | 3.7 |
| Host 6 | - | 2 | 1587 | 1276 | 34 | 28 | 7 | 28 | 13 | 717 | 23211 | 10 | 6 | 7 | 18 | 4.0 |

| New `tiwa` processes at peak, 4 KiB (s) | `init`, with 1,000 tokens | `get` | Overwrite | New name |
|---|---|---|---|---|
| Four runs each | 3.0 | 1.2 to 1.5 | 2.3 to 2.4, and 4.7 | 2.4 to 2.6, and 6.4 |

The two slow saves followed each other, 12 s after a departure. Their cause was not isolated.

### Why the last ones were last

1. **At peak, the slowest reads are large.** Four in five are over 256 KiB, and their later pieces queue on the leaves' links. That wait is most of "a member's read", which the earlier runs left unexplained; this is from reading the probe, which ends when a reply enters the link's queue.
2. **The lost host cost only its own shards.** It was 5% of the peers, and so a mass silence. The 0.4% of the shards that had 3 seats on it waited 110 s for the removal, and then for the partition. Read p99 was 2.4, 1.8 and 1.9 s in the first three periods of 10 s. At full size a host is 0.4%.
3. **The storm changed no read.** Its releases arrived after 7.3 s at the median and 11.5 s at p99. One took 232 s.
4. **The partition refused what it had to.** With a quarter of the peers unreachable, 40% of the shards lack a quorum (computed), and 41% of the reads were refused.
5. **The healing collapsed the network for 50 s, so the second question's answer is no.** The lost host's peers had been removed at 190 s, but only 30 handoffs ended until 216 s. Then 3,200 ran at about 65 a second. That took a machine from 24,000 to 34,000 packets a second,
   about 3,000 for each handoff, and saturated the tunnels. The link rate fell to 100, and guards refused up to 59%. A minute after the healing they still refused 9%. For each machine, this was five times the highest rate of repairs at full size.
   The probable cause of the standstill, and the later change of the pacing, are in [the directory's entry](directory-at-4000-peers.md). No run has followed it.
6. **With this limit on the link rate, the peak is near the capacity.** At twice the peak 36% were refused, with a p50 of 1.4 s. Ten to 20 s later 3% still were, by 9 guards, while 41% of the relays' frames were in use.
   The period with exponent 0.8 fell into the recovery, so it shows nothing about hot records.

### The checks

No read returned a wrong or stale version, and no release fired early, twice or after a check-in. The stores held all 199,079 untouched records on 9 members of each of the 5,120 shards. Reachable shares fell to 2 during the partition.

**The read-back was incomplete, so the run does not show that no record was lost.** It read about 590 records a second, and the budget ended after 150 s, with 33,098 records unread. The checker also lists 467 records whose last read was refused, and one release
whose last collection was. The 9 of those reads that were examined were refused within 0.4 s, in the last 3 s before the stop, as a busy guard does; the hosts were then retrying 10 to 24 reads each. At this rate for each peer, the full-size run needs about 7 minutes for its read-back.
