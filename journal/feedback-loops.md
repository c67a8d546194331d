# The loops that kept an overloaded network overloaded

## Problem

On [4,000 peers](relay-core-at-4000-peers.md#the-second-run), a lost machine among saturated ones led to a median read of 26 s, 36% refused and 2.3 circuits for each planned one. That stayed after the load fell to a third.
The machines queued packets for up to 8 s before they dropped any.

## Reproduction

`measure_reads_after_a_machine_is_lost_among_saturated_ones` has 28 peers in virtual time. Every fourth storage peer, which includes 3 of the 13 relays, can send only 70% of its packets, and queues the rest for 8 s.
Its TCP streams share that queue; without that the directory is unaffected. A guard and a relay fall silent, and the load later falls to a third.

The first version of it, on `a00e158`, matched the real run: a median of 20 to 24 s, about 70% refused, 3.0 circuits for each planned one, and no recovery 30 s after the load had fallen. The directory made 2 epochs in 50 s.

## The loops

| Loop | Change |
|---|---|
| Core links ignored delay, so padding filled the 8 s queue. Authorities shared it, the directory stalled, and no verdict could avoid those relays or lower the rate | Every padded link slows down at 300 ms of queue, to 35% of its rate |
| Late guards made clients close their connections, and repeat every circuit after a handshake | [Clients race a standby](guard-failover.md) |
| A guard that lacked CPU time forgot its demand's history, so its backlog looked like a sixfold surge. The rate doubled just when CPU time ran out | The history stays, and the short periods do not count for 4 s |
| A connection with overdue circuits did not count as demand, so a rate that was too low hid the demand for a higher one | Its retries do not count, and its operations do. Late cover circuits block an increase: those are short, and go first on a full link |
| The ceiling fell once in 30 s, and rose one step in 30 s | 3 s and 5 s. Relays still vote only while their frames have room, which ends the fall near the rate that the load needs |
| A standby with a failed guard's users exceeded its share, and so lost two thirds of its window | It keeps the larger window up to 2.5 shares, while the rate could rise |

## Each change

Seconds 15 to 30 are at the full load, and 35 to 45 at a third. Ranges are over periods of 5 s. Each cell has two runs with different random numbers, with temporary switches. All rows have the other changes above, except the one for pauses.

| Variant | Median read, full load (s) | Refused of 466 | Median read, a third (s) | Circuits for each planned one |
|---|---|---|---|---|
| Core links ignore delay | 20 to 24; 23 to 25 | 303; 291 | 14 to 18; 13 to 16 | 4.5; 4.4 |
| That, with earlier hedges and no budget while some paths are fast | 16 to 19; 14 to 17 | 212; 230 | 13 to 16; 9 to 11 | 4.3; 4.5 |
| They slow down at 500 ms, to half | 18 to 26; 3 to 10 | 74; 80 | 8 to 9; 2 to 6 | 3.0; 2.2 |
| That, with those hedges | 7 to 10; 5 to 9 | 82; 67 | 4 to 5; 3 to 6 | 3.0; 3.5 |
| **They slow down at 300 ms, to 35%** | 4.2 to 4.5; 3.8 to 7.8 | 43; 71 | 1.4 to 1.7; 1.1 to 1.3 | 2.0; 2.0 |

A healthy read takes 0.9 s there. The machines stay saturated to the end, and one standby is promoted onto an uplink that fits only a leaf.

- **The wrong guess was that retries sustained the collapse.** Padded links send the same packets whatever the clients do. The changes at clients and guards did not end it; the links' response to delay did.
- **More hedges did not help,** although the frames had room. They were not kept.
- The demand's three changes and the larger window were not measured by themselves. The pause has a unit test.

Whoever can delay a relay's packets by 300 ms can now lower its links' rates to 35%. The only input is the delay of all packets, dummies included, so the rate shows no real traffic.

## Half the CPU time

`scripts/measure-overload`'s `half-cpu` confines 64 real peers that use 8.9 cores to 4, for 30 s. These single runs had a lowest link rate of 200 cells a second, which the lab sets from the first load.

| Build | Median read in the three periods of 10 s (s) | Reads / check-ins refused (%) | Link rates |
|---|---|---|---|
| `a00e158`, on a busy machine | 3.9, 18.4, 13.1 | 4.8 / 5.4 | 400, 300, 200 |
| Core links slow down at 500 ms | 2.7, 13.9, 8.8 | 2.6 / 4.0 | 400, 300, 200, 500 |
| They do not | 0.9, 11.7, 9.8 | 4.5 / 2.3 | 400, 300, 200, 300 |
| They do, and guards lower their budget after 2 s, to a fifth | 1.2, 7.7, 6.9 | 4.4 / 2.1 | 200, 400, 300 |

These showed the jump to 400. They also showed that the test could not pass: padding at 200 cells a second is much of the CPU time, and the rate could not fall. The stricter budget gained too little to risk on machines that
[refusals do not relieve](delivered-capacity.md#what-real-machines-refuted).

With all changes, and a lowest rate of 50, the ceiling followed the CPU time down, to 100. The medians were 1.4, 4.0 and 4.0 s, and 5.5% of reads and 0.8% of check-ins were refused. With the stricter budget they were
0.9, 5.6 and 3.5 s, and 9.4% and 0.6%. Either way the ceiling needs 20 s to get there, and the operations that were admitted meanwhile fail after 20 s or more. A vote that names the sustained rate would take one step.

## Real peers

[The table](../docs/overload.md#capacity-and-measurements) is of `d23b8dad`. Its second row and the row with loss are of an earlier state, in which core links slowed down at 500 ms and a pause still cleared the demand.
That state also had these results:

| Case | Earlier state | `d23b8dad` |
|---|---|---|
| Read p99 of `reference.json`, seed 23, in which a guard departs; it was 1.84 s | 1.07 s | 1.08 s |
| Bytes per useful byte there | 20.8 | 19.3 |
| p99 after a guard, a relay, or 2 relays stop | 1.4, 1.5, 1.9 s | 1.8, 1.7, 2.1 s; the host took more CPU time |
| Other records beside hot ones; it was 3.3 s | 3.2 s | 1.7 s |

The last row's gain is the headroom at low rates. The hot record was not the cause: its owner's reads share one download, and the frames were 40% used. A read of 2 MiB takes 2 s on idle links at 50 cells a second, so a
light load pushes it past 3 s. Thresholds of 62% of the usual ones raised the rate only to 62; 44% raised it to 125. That costs padding at light load, and none at idle or at peak.

**The two runs at 3 times the capacity differ in both the build and the cores.** The load generator and the peers need about 15 cores, so a starved generator is the probable cause of the second, in which guards refused a sixth as
many operations.
A later run of `cb9c9a62`, alone on 32 cores, did not collapse: read p50 was 0.68 s, 30.5% were refused, after 0.1 s at the median, and its last 10 s had 0.57 / 1.04 s.

## What remains

- One more run of the virtual-time measurement, on `d23b8dad` with unseeded random numbers, had a median of 6.5 s at the full load and 3.1 s at a third. That fails its check for 3 s.
- On 320 peers, the handoffs after a healed partition saturated the machines for 50 s. A minute later 9 guards still refused 3% of all operations, with frames 41% used and the rate at its ceiling. Users stay with their standbys, and a guard
  cannot use another's budget; that cause was not isolated.
- `measure_reads_while_a_tenth_of_31_relays_stop` still refuses 2 reads, in the second second after the stop. The others have p99 1.6 s.
- A flood at one member needs a priority that relays can see. If the guard sets it, it can mark a user. If the client sets it, in the layers, the limit applies to a connection, and a flood opens more.
