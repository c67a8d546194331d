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
