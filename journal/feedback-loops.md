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
