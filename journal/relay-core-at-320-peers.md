# The relay core on 20 machines

## Questions

One 32-core machine cannot answer these. It has no real loss, no network card and no machines of different speeds, and it carries about 128 peers.

1. The link loop sends datagrams of about 1,250 bytes, whatever the MTU. Can an 8-core test machine's virtual network carry those of 16 peers? This needs 4 machines.
2. Where does the time go on the core, at the 320 peers of the earlier figures, and which part is the next bottleneck?
3. With 3 of those 20 machines starved, the rings collapsed. Does the core?
4. What do reads see at peak while every disk is slow, and while a machine with relays and guards is cut off?
5. Do the changes that those runs led to remove their bottlenecks, and their collapse?

## Small datagrams saturate the test network

64 peers on rings ran on 4 machines, with MTU 9000, 0.5% real loss and the new link loop. Read p50 was 0.9 s at a third of the peak, and 5.2 s at the peak. The product was not the limit:

| A machine's virtual interface | A third of the peak | Peak |
|---|---|---|
| Sent (Mbit/s) | 130 to 160 | 590 to 990 |
| Sent (1,000 packets a second) | 12 to 16 | 55 to 91 |
| Dropped at its queue (1,000 packets a second) | 0 | 4 to 31 |

The tunnel is one process, which used up to 97% of a core. The earlier transport had sent packets of up to 9,000 bytes. Padded links now probe for a larger MTU too, which changes nothing at 1,500 bytes.
So the runs below flatter the cost of a packet, as the earlier ones did. Two of these 4 machines also lost 43 and 54% of their CPU time to other tenants.

## Method

320 peers ran on 20 virtual machines with 8 cores: 40 guards, 31 relays and 249 leaves, spread evenly, so a machine had 1 or 2 relays. Each machine also ran 1,200 users. Links between
machines had a round trip of 80 ms plus up to 20 ms, 0.5% real loss each way and MTU 9000. Traffic inside a machine had no delay, and clients had no rate limit. The workload was
`workloads/full-size-ramp.json`, with storage tokens and one departure. Its seconds 10 to 40 are "a third of peak", and 100 to 130 are "peak". In a starved run, 3 machines with 4 of the relays had
no users, and all their peers were confined to 2 cores. Each column is one run. The machines differ, and lose CPU time to other tenants in bursts, so runs differ by more than some of the changes do.

The figures of `0c7fafb`, on rings, come from the same set-up without tokens:

| `0c7fafb` at peak | Healthy | Starved |
|---|---|---|
| Read p50 / p90 / p99 (ms) | 1,212 / 1,484 / 2,138 | 6,297 / refused / refused |
| Reads refused | 0 | 7.4% |
| Save p50 / p99 (ms) | 2,365 / 5,934 | |
| A typical read: directory / first reply / seventh / rest (ms) | 98 / 1,056 / 56 / 3 | |
| Entry relay to member and back, p50 / p99 (ms); mean wait for the reply slot | 502 / 1,302; 338 | |
| The median machine: computing / kernel / disk / idle (%) | 40 / 30 / 2 / 24 | |
| A storage peer's Mbit/s; CPU time an operation (ms) | 45; about 100 | |

## The first runs on the core

The build was `bd59921` with the relay core, jumbo frames and cached onion keys. Reads and writes still shared their reply slots.

|  | Limit | Healthy, a third of peak | Healthy, peak | Starved, peak |
|---|---|---|---|---|
| Peers / reads / saves a second |  | 320 / 161 / 52 | 320 / 474 / 161 | 320 / 483 / 164 |
| **Read p50 / p90 / p99** | 500 / / 836 | 813 / 1164 / 1844 | 971 / 1309 / 2142 | 834 / 1035 / 1633 |
| Save p50 / p99 | 1000 / 1604 | 1763 / 4155 | 2288 / 5278 | 1847 / 3857 |
| Reads / saves refused (%) | 0 | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.00 |
| *Answered reads: a typical one; the slowest 1%* |  |  |  |  |
| Waiting for the directory | 0 | 2; 2 | 4; 142 | 2; 159 |
| Until the first request | 0 | 0; 0 | 0; 0 | 0; 0 |
| Until the first member's reply | 500 | 701; 861 | 799; 1412 | 726; 1123 |
| From then until the seventh | 0 | 108; 325 | 157; 872 | 102; 309 |
| From then until the end | 0; 336 | 2; 882 | 13; 391 | 4; 491 |
| Circuits sent, for each one planned | 1 | 1.00; 1.03 | 1.01; 1.19 | 1.01; 1.07 |
| Record size (KiB) |  | 17; 1453 | 57; 319 | 39; 613 |
| *Answered saves: a typical one; the slowest 1%* |  |  |  |  |
| Waiting for the directory | 0 | 11; 6 | 25; 673 | 9; 1192 |
| Until the first request | 0 | 37; 351 | 40; 988 | 29; 464 |
| Until the first member's reply | 500 | 756; 927 | 953; 1142 | 757; 966 |
| From then until the seventh | 0 | 218; 1515 | 205; 964 | 185; 911 |
| From then until the end | 500; 1104 | 751; 1810 | 1071; 2147 | 874; 1138 |
| Circuits sent, for each one planned | 1 | 1.00; 1.03 | 1.02; 1.12 | 1.01; 1.02 |
| Record size (KiB) |  | 34; 1660 | 57; 534 | 54; 716 |
| *Inside a circuit: mean / p50 / p99* |  |  |  |  |
| Entry relay to member and back, short messages | 300 | 377 / 387 / 460 | 412 / 387 / 1420 | 376 / 387 / 547 |
| Waiting for the reply slot | 0 | 120 / 110 / 251 | 266 / 230 / 572 | 168 / 149 / 404 |
| One link's queue, long messages |  | 62 / 1 / 680 | 18 / 1 / 220 | 17 / 1 / 211 |
| A member's read |  | 14 / 16 / 18 | 10 / 10 / 16 | 10 / 10 / 14 |
| *Machines and peers* |  |  |  |  |
| The median machine: computing / kernel / disk / idle / stolen (%) |  | 13 / 17 / 1 / 59 / 7 | 21 / 23 / 2 / 45 / 5 | 22 / 24 / 2 / 46 / 4 |
| A leaf: CPU (%) / sent Mbit/s / frames used (%) |  | 5.6 / 4.5 / 25.5 | 8.1 / 15.3 / 20.3 | 7.9 / 15.3 / 19.6 |
| Its link thread: running / waiting for a core (%) |  | 2.3 / 1.0 | 3.3 / 3.4 | 3.2 / 4.1 |
| A relay: CPU (%) / sent Mbit/s / frames used (%) |  | 17.0 / 103.1 / 34.3 | 32.6 / 309.0 / 32.3 | 31.9 / 309.3 / 31.9 |
| Its link thread: running / waiting for a core (%) |  | 15.7 / 1.5 | 31.4 / 6.4 | 30.8 / 8.4 |
| A guard: CPU (%) / sent Mbit/s / frames used (%) |  | 7.4 / 12.4 / - | 11.0 / 30.5 / - | 10.6 / 30.4 / - |
| Its link thread: running / waiting for a core (%) |  | 2.5 / 1.0 | 3.7 / 3.4 | 3.6 / 4.1 |

Times are in ms. The limit is 5 links a round trip at 100 ms each, two round trips a save, and for the slowest 1% the largest record at 50 Mbit/s.

| Phase of Healthy, peak (s) | Half of the machines | 90% | The last | The last host |
|---|---|---|---|---|
| Preloading | 3.7 | 4.6 | 6.5 | 13 |
| Starting the peers | 2.2 | 2.2 | 2.4 | 0 |
| Signing the vouchers | 0.4 | 0.5 | 0.5 | 17 |
| Connecting the users | 2.7 | 2.9 | 4.4 | 18 |
| Writing the releases | 5.6 | 9.7 | 10.4 | 13 |
| Ending the last operations | 2.0 | 2.9 | 3.4 | 10 |
| Reading the records back | 34.6 | 38.8 | 43.7 | 4 |
| A machine's own read p99 | 2.0 | 2.5 | 3.7 | 7 |

| Latest ticks and reads of Healthy, peak | Cores for peers | Relays | Own reads | Their p99 (ms) | Computing (%) | Kernel (%) | Stolen (%) | Idle (%) | The lab (%) | Link threads waiting (%) | Tick lag p99 (ms) | Long queue (ms) | Store sync (ms) |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The median machine | - | 2 | 700 | 2029 | 21 | 23 | 5 | 45 | 6 | 3 | 2 | 17 | 1.7 |
| Host 7 | - | 2 | 755 | 3675 | 23 | 23 | 20 | 31 | 7 | 10 | 24 | 28 | 5.8 |
| Host 19 | - | 1 | 660 | 1943 | 19 | 22 | 33 | 23 | 7 | 11 | 18 | 22 | 7.7 |
| Host 1 | - | 2 | 785 | 2451 | 18 | 24 | 30 | 25 | 6 | 9 | 15 | 16 | 6.4 |

| Latest ticks and reads of Starved, peak | Cores for peers | Relays | Own reads | Their p99 (ms) | Computing (%) | Kernel (%) | Stolen (%) | Idle (%) | The lab (%) | Link threads waiting (%) | Tick lag p99 (ms) | Long queue (ms) | Store sync (ms) |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The median machine | - | 2 | 836 | 1571 | 22 | 24 | 4 | 46 | 7 | 2 | 2 | 16 | 1.5 |
| Host 5 | 2 | 2 | 0 | - | 20 | 24 | 3 | 54 | 0 | 16 | 17 | 18 | 2.8 |
| Host 14 | - | 1 | 826 | 1664 | 20 | 24 | 32 | 21 | 7 | 11 | 11 | 21 | 5.3 |
| Host 12 | 2 | 1 | 0 | - | 17 | 22 | 9 | 52 | 0 | 14 | 9 | 19 | 2.9 |
| Host 0 | - | 2 | 926 | 2620 | 23 | 24 | 6 | 46 | 7 | 2 | 2 | 15 | 1.2 |

Neither run broke a promise, lost a record or refused an operation, in about 120,000 checked operations each. Peers used 52 to 55 ms of CPU time an operation at peak, and sent 29 bytes for each useful one.

**The starved run did not collapse, and its peak was faster than the healthy one's.** The guess that it would show the worse case was wrong. A machine's 16 peers now need about 1.8 cores, so 2 cores
barely starve them. What differed between the runs was the CPU time that other tenants took.

### Why the last ones were last

1. **One slow relay sets every reply slot.** Each of 31 relays is on about 9% of the circuits, and the first slot followed the 97th percentile. For 20 s of the starved run, a machine with 2 relays lost 35 to 40% of its CPU time.
   The median round trip stayed at 404 ms, the mean wait for the slot rose from 130 to 408 ms, and reads took 1,234 ms at the median and 4,406 at p99. No relay was replaced.
2. **The link rate overshot.** At peak it was 400 cells a second, with 20% of a leaf's frames and 32% of a relay's in use. When the load doubled, it took 19 s to follow.
3. **Large records wait for a leaf's links.** At a third of the peak, the slowest 1% were records of about 1.4 MB, which needed 882 ms after the seventh reply.
4. **The machines mostly waited.** They were 45% idle, so less work would not have made a typical read faster.

## A collapse at a steady peak

The build was `e3c12b9`, on other machines, and the load was the peak from the start. From 28 to 78 s, one machine with 2 relays, 2 guards and an authority was cut off.

| Seconds | Link rate (cells a second) | Read p50 / p99 (ms) | Reads refused | Machines that dropped over 10,000 packets a second |
|---|---|---|---|---|
| 0 to 10 | 200, then 400 | 1,156 / 6,354 | 0.02% | 1 |
| 20 to 30 | 400 | 1,623 / 8,750 | 0.25% | 2 |
| 30 to 40 | 400 | 4,482 / refused | 9% | 2 |
| 50 to 60 | 400 | Refused | 83% | 8 |
| 80 to 140 | 900 | Refused | 100% | 16 to 19 |

The last column is of the nearest 20 s sample. **The network never recovered.** No answer was wrong. The run was stopped, so the records were not read back.

- It began before the fault. At 400 cells a second, a machine with 2 relays sent about 850 Mbit/s. One that lost 38% of its CPU time overflowed its tunnel's queue.
- Its mean packet then shrank from 2.8 to about 1.1 kB, so the same traffic needed over twice the packets, at a queue whose limit is packets. The probable cause is QUIC's detection of an MTU black hole, which lasted
  60 s; that was not instrumented. The other machines followed once links were redialled.
- Links that lost over 30% closed, about 400 every 10 s, and were redialled at their full rate.
- Retries counted as demand, so the rate rose to 900 while 2 to 6% of the frames were in use.
- Guards refused only 3,932 operations. Another 53,775 failed at their committees, and a refusal took 27 s at the median.

The limit on packets belongs to the test machines. The response to it belongs to the product: a constant-rate link that meets a real limit of bandwidth would get the same.
Slow disks were imposed from 116 s, during the collapse, so they gave no figure.

## After the changes

`1a1e565` has five changes that those runs led to: the first slot ignores up to 20% of late circuits, a relay is replaced below 75% of its frames, retries are no demand, links aim at a higher
utilization, and the search for the MTU restarts after 1 s. They were measured only together. These were other machines again, which lost more CPU time.

|  | Limit | Healthy, a third of peak | Healthy, peak | Starved, peak |
|---|---|---|---|---|
| Peers / reads / saves a second |  | 320 / 161 / 52 | 320 / 474 / 161 | 320 / 483 / 164 |
| **Read p50 / p90 / p99** | 500 / / 836 | 1146 / 1555 / 2550 | 1230 / 1631 / 3457 | 1005 / 1260 / 2289 |
| Save p50 / p99 | 1000 / 1604 | 2579 / 5709 | 2798 / 6566 | 2268 / 5240 |
| Reads / saves refused (%) | 0 | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.00 |
| *Answered reads: a typical one; the slowest 1%* |  |  |  |  |
| Waiting for the directory | 0 | 2; 5 | 6; 344 | 3; 182 |
| Until the first request | 0 | 0; 0 | 0; 0 | 0; 0 |
| Until the first member's reply | 500 | 868; 1292 | 1017; 2974 | 836; 2698 |
| From then until the seventh | 0 | 269; 626 | 197; 790 | 158; 426 |
| From then until the end | 0; 336 | 8; 1644 | 11; 1535 | 9; 623 |
| Circuits sent, for each one planned | 1 | 1.00; 1.09 | 1.01; 1.13 | 1.01; 1.05 |
| Record size (KiB) |  | 27; 1071 | 42; 490 | 41; 377 |
| *Answered saves: a typical one; the slowest 1%* |  |  |  |  |
| Waiting for the directory | 0 | 4; 11 | 19; 9803 | 14; 8293 |
| Until the first request | 0 | 44; 327 | 11; 347 | 13; 234 |
| Until the first member's reply | 500 | 996; 1266 | 1097; 1371 | 900; 1028 |
| From then until the seventh | 0 | 368; 2792 | 330; 1214 | 263; 1143 |
| From then until the end | 500; 1104 | 1172; 2986 | 1349; 1694 | 1085; 1503 |
| Circuits sent, for each one planned | 1 | 1.02; 1.04 | 1.03; 1.02 | 1.01; 1.02 |
| Record size (KiB) |  | 40; 1483 | 62; 347 | 66; 540 |
| *Inside a circuit: mean / p50 / p99* |  |  |  |  |
| Entry relay to member and back, short messages | 300 | 457 / 422 / 1004 | 512 / 441 / 1420 | 437 / 422 / 844 |
| Waiting for the reply slot | 0 | 268 / 251 / 572 | 350 / 371 / 572 | 237 / 240 / 460 |
| One link's queue, long messages |  | 106 / 19 / 1049 | 32 / 6 / 340 | 35 / 6 / 340 |
| A member's read |  | 10 / 10 / 26 | 11 / 11 / 25 | 11 / 12 / 18 |
| *Machines and peers* |  |  |  |  |
| The median machine: computing / kernel / disk / idle / stolen (%) |  | 13 / 19 / 1 / 36 / 23 | 22 / 23 / 2 / 38 / 9 | 21 / 22 / 2 / 44 / 6 |
| A leaf: CPU (%) / sent Mbit/s / frames used (%) |  | 6.9 / 3.8 / 30.2 | 8.6 / 10.5 / 28.9 | 7.8 / 9.6 / 31.3 |
| Its link thread: running / waiting for a core (%) |  | 3.1 / 4.7 | 3.3 / 5.5 | 2.9 / 4.5 |
| A relay: CPU (%) / sent Mbit/s / frames used (%) |  | 23.0 / 87.2 / 42.5 | 36.2 / 244.0 / 41.7 | 32.6 / 224.5 / 45.4 |
| Its link thread: running / waiting for a core (%) |  | 21.5 / 7.7 | 34.8 / 12.3 | 31.4 / 11.4 |
| A guard: CPU (%) / sent Mbit/s / frames used (%) |  | 9.5 / 12.9 / - | 12.6 / 31.1 / - | 11.4 / 30.4 / - |
| Its link thread: running / waiting for a core (%) |  | 3.2 / 4.5 | 4.0 / 5.6 | 3.6 / 4.8 |

Times are in ms. The limit is 5 links a round trip at 100 ms each, two round trips a save, and for the slowest 1% the largest record at 50 Mbit/s.

![The steps of a read](relay-core-at-320-peers-breakdown.svg)

![Read latency against load](relay-core-at-320-peers-load.svg)

| Phase of Healthy, peak (s) | Half of the machines | 90% | The last | The last host |
|---|---|---|---|---|
| Preloading | 4.4 | 7.9 | 9.9 | 14 |
| Starting the peers | 7.1 | 7.3 | 7.4 | 10 |
| Signing the vouchers | 0.5 | 0.7 | 1.2 | 8 |
| Connecting the users | 3.0 | 3.5 | 4.0 | 15 |
| Writing the releases | 6.7 | 11.5 | 13.5 | 2 |
| Ending the last operations | 2.7 | 3.3 | 4.7 | 2 |
| Reading the records back | 52.1 | 64.1 | 77.6 | 9 |
| A machine's own read p99 | 2.5 | 4.0 | 7.3 | 0 |

| Latest ticks and reads of Healthy, peak | Cores for peers | Relays | Own reads | Their p99 (ms) | Computing (%) | Kernel (%) | Stolen (%) | Idle (%) | The lab (%) | Sent Mbit/s | Packets/s | Dropped/s | Link threads waiting (%) | Tick lag p99 (ms) | Long queue (ms) | Store sync (ms) |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The median machine | - | 2 | 700 | 2508 | 22 | 23 | 9 | 38 | 7 | 625 | 26087 | 0 | 3 | 4 | 29 | 2.2 |
| Host 0 | - | 2 | 781 | 7279 | 22 | 23 | 41 | 11 | 9 | 669 | 26625 | 420 | 18 | 34 | 56 | 15.2 |
| Host 6 | - | 2 | 745 | 5828 | 16 | 18 | 50 | 12 | 7 | 669 | 26347 | 152 | 15 | 33 | 52 | 15.3 |
| Host 9 | - | 2 | 743 | 3528 | 27 | 26 | 18 | 26 | 8 | 706 | 28821 | 400 | 13 | 25 | 55 | 5.5 |

| Phase of Starved, peak (s) | Half of the machines | 90% | The last | The last host |
|---|---|---|---|---|
| Preloading | 3.8 | 7.7 | 12.1 | 9 |
| Starting the peers | 3.5 | 3.6 | 3.7 | 0 |
| Signing the vouchers | 0.6 | 0.9 | 1.0 | 0 |
| Connecting the users | 2.9 | 3.2 | 3.5 | 19 |
| Writing the releases | 6.4 | 8.4 | 8.7 | 14 |
| Ending the last operations | 2.0 | 3.0 | 5.5 | 0 |
| Reading the records back | 43.1 | 53.5 | 56.2 | 10 |
| A machine's own read p99 | 2.0 | 2.4 | 6.3 | 0 |

| Latest ticks and reads of Starved, peak | Cores for peers | Relays | Own reads | Their p99 (ms) | Computing (%) | Kernel (%) | Stolen (%) | Idle (%) | The lab (%) | Sent Mbit/s | Packets/s | Dropped/s | Link threads waiting (%) | Tick lag p99 (ms) | Long queue (ms) | Store sync (ms) |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The median machine | - | 2 | 836 | 1964 | 21 | 22 | 6 | 44 | 7 | 583 | 24477 | 0 | 3 | 4 | 36 | 2.0 |
| Host 10 | - | 2 | 820 | 2181 | 17 | 19 | 35 | 24 | 7 | 583 | 25735 | 57 | 13 | 22 | 43 | 8.4 |
| Host 6 | - | 2 | 859 | 2445 | 17 | 21 | 40 | 18 | 7 | 635 | 25850 | 12 | 11 | 19 | 37 | 8.5 |
| Host 9 | - | 2 | 863 | 2380 | 27 | 26 | 8 | 37 | 8 | 655 | 28426 | 387 | 6 | 16 | 48 | 3.4 |
| Host 0 | - | 2 | 926 | 6255 | 25 | 23 | 17 | 32 | 9 | 633 | 26828 | 0 | 6 | 7 | 29 | 3.7 |

Neither run broke a promise or lost a record. Guards refused 12 and 23 of 66,000 operations, in the 20 s after a rise of the load. A save's long wait "for the directory" is probably its wait for earlier saves of the busiest record.

### The changes lowered the traffic, and not the latency

To separate the build from the machines, `e3c12b9`, which has none of the five, then ran on the same ones. It was stopped after the peak, and read nothing back. These are single runs in this order, not alternated:

| At peak | `1a1e565`, healthy | `1a1e565`, starved | `e3c12b9`, healthy |
|---|---|---|---|
| Read p50 / p99 (ms) | 1,230 / 3,457 | 1,005 / 2,289 | 1,007 / 1,869 |
| Save p50 / p99 (ms) | 2,798 / 6,566 | 2,268 / 5,240 | 2,237 / 4,637 |
| Read p99 of the median machine; of the one that owns the busiest record (ms) | 2,508; 7,279 | 1,964; 6,255 | 1,850; 2,507 |
| Mean wait for the reply slot (ms) | 350 | 237 | 259 |
| Link rate (cells a second) | 300, then 250 | 250 | 300 |
| Bytes for each useful byte | 22.5 | 21.1 | 24.0 |
| Stolen CPU time: the median machine; the worst three (%) | 9; 41, 46, 50 | 6; 21, 35, 40 | 12; 31, 32, 36 |

- **Read p99 may have become worse.** The machine with the busiest record had 6 to 7 s in both newer runs, against 2.5 s, although it lost only 17% of its CPU time in one of them, against 13%. That points to the guard's handling of one busy
  connection, or to the thinner links of that record's members. It was not isolated.
- **The expectation that the lower percentile would shorten the slot's wait was not met.** With three machines that lose a third of their CPU time, their 5 or 6 relays are on over 40% of the circuits (computed), which exceeds 20% too. No relay was marked as slow.

### A machine cut off, again

The steady peak was repeated on `1a1e565`, with the same machine cut off from 52 to 102 s. **The run is flawed:** its hosts were started late, so their set-up overlapped the load. Most began 7 to 40 s late, the backlog raised the link rate to 500,
and one host with 5% of the users began only after the load had ended. Its operations count as refused. The slow disks were omitted, and nothing was read back.

| Seconds | Read p50 (ms) | Reads refused, without that host |
|---|---|---|
| 20 to 50, before the cut | 2,500 to 3,700 | Not separated |
| 60 to 100, during it | 9,519 | 5.0% |
| 130 to 160, from 28 s after it | 2,594 | 0.5% |

It did not collapse: the link rate fell to 250, and no answer was wrong. It missed the goal of 2 s at p99 by far, and had not returned to the healthy figures a minute after the fault. One record had 5 live shares.

## What stands in the way

The limit is 500 ms at the median and 836 at p99. The best peak had 834 and 1,633, and the worst healthy one 1,230 and 3,457. Of a typical read's 1,005 ms in the last starved run:

| Part | ms | Limit |
|---|---|---|
| Entry relay to member and back | 422 | 300 |
| Client to entry relay and back (the remainder) | About 180 | 200 |
| The reply slot | 237 | 0 |
| From the first reply to the seventh, probably because entry relays have different slots, and a loss on the client's TCP link delays all later replies | 158 | 0 |

The remainder is under its limit, probably because the first reply is the quickest of nine, and a twentieth of the links stay inside a machine.

1. Slow relays stay in place. No relay whose machine lost a third to a half of its CPU time was marked as slow, and such relays set the slots.
2. A failed machine at peak costs seconds. The 3,811 handoffs of that run, its hedges and its retries were not separated.
3. The test machines have little room: one with 2 relays sends 600 to 900 Mbit/s through a tunnel that starts to drop near 30,000 packets a second once CPU time is stolen. A full-size run should put at most one relay on a machine where it can.

## Commands

New `tiwa` processes on one of the machines, during the peak, with 4 KiB files and three runs each:

| Seconds | `init` with an invitation for 1,000 records | `get` | Overwrite | New name |
|---|---|---|---|---|
| First runs | 18.5 | 1.4 to 2.5 | 2.4 to 2.8 | 4.5 to 5.2 |
| `1a1e565` | 12.2 | 1.9 to 2.0 | 3.0 to 3.7 | 4.7 to 8.0 |

All runs on this page and those of the [preload](preload-at-full-size.md) took 88 core-hours.
