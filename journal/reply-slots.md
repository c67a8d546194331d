# Reply slots and path length

## Problem

The design assumed that an entry relay hides the path by replying only on its own tick. It does not. An observer of every link knows when each
frame left and arrived, lost ones included, and so the tick at which a reply would return on each possible path.

| Top-1 shard after 100 operations, measured on TCP links | Observer | Guard alone | Chance |
|---|---|---|---|
| 16 real peers, peak | 8% | 0.2% | 0.4% |
| 64 real peers, peak | 30% | 0.1% | 0.1% |
| 4,000 simulated, quiet (60 trials) | 77% | 8% | 0.002% |

A larger network is worse, which was not expected: an entry relay has 73 paths to a member among 56 storage peers, and 1.2 among 3,500.
The guard needs no frame times there, because a round trip shows whether the path had 3 links or 4.

## Options

Each was applied to the reply times of one saved 64-peer peak trace, so the figures omit any effect on hedging. The time is the median at the entry relay until 7 of 9 replies of a small read.

| Option | Top-1 (95% interval) | True positives at 1% | Time |
|---|---|---|---|
| Reply at the next tick | 30% (19 to 41) | 66% | |
| Add a random 0 to 300 ms | 0.7% (0.1 to 1.7) | 4.5% | 601 ms |
| Slots from 450 ms, 150 ms apart | 2.9% (0.8 to 6.2) | 14% | 456 ms |
| Slots from 550 ms, 200 ms apart | 0.4% (0 to 1.4) | 2.8% | 556 ms |
| Slots from 650 ms, 200 ms apart | 0.3% (0 to 0.9) | 2.3% | 656 ms |
| Pad the entry links | Not built: by estimate a third more bandwidth, and the guard still sees round trips | | |

Slots from 550 ms hide at least as much as the random delay, and are quicker. The first slot is the 99th percentile (at first the 97th) of the relay's last 1,024 short circuits, so that it
fits other networks. It is at most 850 ms, which bounds what slow or lying peers can impose on others. Every circuit also gets the time that its cells take at the link rate.

## Path length

Simulated at 4,000 peers and peak load, with 64 trials of 100 reads, unless stated:

| | 3 links where possible | Always 4 |
|---|---|---|
| Observer, no slots | 77% (quiet) | 70% |
| Observer, slots from 650 ms | 0% | 0% |
| A member names the record's guard (chance 0.2%) | 93% (quiet) | 6% |

The guess that 16 times as many paths would stop the observer was wrong; only slots do. Four links are for the member: a guard's 64 entry relays have about
5 paths of 3 links through each of its neighbours, and that uneven count identifies the guard. Networks of over 256 storage peers therefore use 4 links, for
about 30% more cells (estimate).

## The first slot's percentile

The replies that miss the first slot still tell paths apart. Simulated at 4,000 peers and peak load, after 100 reads:

| Links and first slot | Trials | Top-1 | True positives at 1% (95% interval) | Median round trip |
|---|---|---|---|---|
| TCP stalls, 97th percentile | 400 | 0.75% | 32% (27 to 36) | 636 ms |
| TCP stalls, 750 ms | 64 | | 3% | |
| QUIC with repeated cells, 97th | 400 | 0.25% | 8% (5.7 to 11) | 518 ms |
| The same, and 5% of replies skip the first slot | 100 | 0% | 3% (1 to 8.5) | 599 ms |
| QUIC with repeated cells, 99th (chosen) | 400 | 0% | 4.5% (2.9 to 7) | 526 ms |

Most of the 32% went with the TCP stalls, which the simulator still modelled after the links had moved to QUIC. On real 16-peer traces the 99th percentile is 20 ms above the 97th
when quiet, and 33 ms at peak. The simulator repeats every lost cell in the next frame; a real link does that reliably only for short messages.

## Cost at the tail

With the 99th percentile and the departure defences, `reference.json` on 64 peers with one departure had read p99 2.01, 1.31 and 1.43 s, against 1.33, 1.26 and 1.29 s before.
Small reads reached about the slots' cap, which suggests that a few members busy with handoffs set the percentile. The first slot is now at most 40 ms above the 97th percentile, which
keeps the measured 20 to 33 ms. Restarts also moved from a 1 s grid to 500 ms. The two changes were not measured separately.
