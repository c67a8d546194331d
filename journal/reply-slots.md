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

Slots from 550 ms hide at least as much as the random delay, and are quicker. The first slot is the 97th percentile of the relay's last 1,024 short circuits, so that it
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

With both changes and 400 trials the observer scores 0% when quiet and 0.75% (0.26 to 2.18) at peak. Its true-positive rate at peak is still 32%, from the replies that miss the
first slot. A first slot of 750 ms gave 3% in 64 trials, so a higher percentile is the next step if that matters more than latency.
