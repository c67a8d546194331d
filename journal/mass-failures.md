# Recovery from many failures at once

## Problem

In the first [4,000-peer run](scale.md), three machines failed together and a fifth of the peers were then cut off. Epochs slowed from 2 a second to one in 4 to 30 s,
shards stayed sealed for 139 s at p99, and the log never listed the cut-off peers. One authority had 4,341 open files and 5 MB of unread messages.

Reading the code gave three causes, all of which grow with the peer count:

- Every peer sent each report and entry to all 13 authorities, and repeated it once or twice a second.
- An authority answered each sender that was one epoch behind, which made that sender fetch the epoch from it.
- Each of 3,500 coordinators limited only its own seals. A cut-off fifth makes 30% of the shards due, and the log activates a few hundred a second, so the backlog waited while sealed.

## Options

Rejected options were not built.

| Problem | Option | Assessment |
|---|---|---|
| Connections | Back off the retries | Leaves 3,500 connections at each authority. Kept as a part |
| | Relay signed reports | 6,400 verifications a second during a partition (computed) |
| | **Two contacts, which relay entries and lists of suspects** | Chosen. Inclusion at 400 simulated peers went from 440 to 480 ms, so networks of up to 64 storage peers do without |
| Backlog | Hold the seal slot until the activation | Still 3,500 sealed shards, or 10 s of the log's capacity |
| | A budget of seals in the log | One more round of consensus before each handoff |
| | A random delay at each coordinator | The next rank takes over after 3 s |
| | **A start time that all members derive from the shard and their own backlogs** | Chosen. It needs no message |
| Repair time | Shorter silence timeouts | A pause of a few seconds would change the routes |
| | **Repair at silence instead of at removal, above 256 storage peers** | Chosen. It gains 8 s. A pause of 8 to 15 s now costs up to 340 handoffs |

Smaller changes were a separate inbox for the authorities' messages, 7 signatures in an activation instead of 9, direct links on their own thread, short repair replies on
the handoff connection, and tables that skip unmodified chunks.

## Measurements

These are 1,000 peers on 64 hosts, with 40 ms ticks and records of 4 to 64 KiB. At about 45 s of 150, one host stopped for good, one lost power for 8 s and one paused for 20 s. From about 100 s,
20% were cut off for 20 s. Each column is one run, in the order right to left. The changes were measured only together, so their separate gains are unknown, apart from the 8 s above.

| Measure | Before, 150 cells a second | After, 150 | After, 100 |
|---|---|---|---|
| Refused reads, of 104,036 | 1,028 | 156 | 379 |
| Sealed shard, p50 / p99 (s) | 3.2 / 38 | 1.3 / 5.8 | 1.3 / 7.0 |
| Departure to 9 shares, p50 / p99 (s) | 24 / 35 | 11 / 12 | 12 / 17 |
| Release delay, p99 (s) | 35 | 15 | 12 |
| Open files at an authority, 600 clients included | 1,685 | 1,004 | 1,003 |
| Read p99 at peak, before the faults (s) | 1.76 | 2.15 | 2.99 |
| CPU of a storage peer at peak | 14% | 14% | 15% |

The earlier build recovered at this size too, so it reproduces the stall but not the collapse. The smaller changes were expected to save about 1% of a core, and saved nothing measurable.
The higher read p99 is unexplained. Only the last column reached its final reads, and it was stopped with 51 records unread.

At 4,000 peers the log kept at least 0.7 epochs a second, listed the 810 cut-off peers within 20 s, and made 28,489 handoffs instead of 8,555.

## Review

A second model read the change and found five faults, all fixed:

| Fault | Fix |
|---|---|
| One authority could supply all 3 reporting groups, once honest ones relayed its own report | 3 groups must remain without any 4 lists. In its model, with 4 authorities relaying nothing, probes wait for later contacts in 0% of failures with 25 reporters and 9% with 16 |
| A member that alternated between silent and active restarted its shards' waits | The wait keeps its origin |
| Requested handoffs could inflate the delay to 13 minutes, and a stalled release vote waited too | At most 5 minutes, and none for a release |
| The time on one pair of contacts doubled without limit | At most 24 s |
| An entry that a faulty contact relayed to the next contacts alone went no further | A contact relays it when its submitter sends it |

Only the first fix and the 5-minute limit have tests. The tests' network was given 26 neighbours a peer for the first, like a real one, which makes detection easier than with its earlier 16.
