# The core's rate against the leaves'

## Problem

At 320 peers only 30% of a leaf's frames and 45% of a relay's were in use, and peers sent 21 to 29 bytes for each useful one. The requirement is 20, and the goal 15. A leaf may send 12 Mbit/s at peak, with a goal of 7.

## Limit

A cell crosses 3 padded links and about 2 others, so with no dummy the [packed format](../docs/circuit-format.md) would send about 9 bytes for each useful one (computed). Guards keep the core 55 to 66% full. A leaf's links are sized for
one record's burst instead: a member's part of 2 MiB is about 70 cells on each of 4 links, against a mean load of about 70 a second.

## Options

The core carries a fixed share of what the leaves' links could. The guards' votes keep the core's use constant, so a higher share means a lower level, and thinner leaf links.
A queueing model of 3,500 leaves and 307 relays at peak, without loss:

| Core link; from a leaf; towards it (Mbit/s) | The core's use | Read p99 / store p99 (ms) | Bytes per useful byte | A leaf; a relay (Mbit/s) |
|---|---|---|---|---|
| 8.6; 2.35; 1.76, which is a share of 45% | 60% | 969 / 1,295 | 19.7 | 9.4; 274 |
| 7.06; 2.35; 1.76: a fuller core | 73% | 1,010 / 1,475 | 18.4 | 9.4; 245 |
| 7.8; 1.75; 1.3: thinner leaf links too | 66% | 1,072 / 1,539 | 16.8 | 7.0; 237 |
| 8.6; 2.0; 1.0: half the rate towards a leaf | 60% | 985 / 1,910 | 17.3 | 8.0; 238 |
| 7.06; 3.0; 1.5: wider leaf links | 73% | 978 / 1,563 | 19.3 | 12.0; 233 |

`reference.json` on 64 real peers and an idle 32-core machine, 30 s without churn, three alternating runs of `fdf6956`, which has a switch for the share:

| | Share 45%, from 200 cells a second | Share 55%, from 153 |
|---|---|---|
| Read p50 / p99 (ms) | 574 to 576 / 1,109 to 1,125 | 595 to 599 / 1,173 to 1,214 |
| Save p50 / p99 (ms) | 1,321 to 1,331 / 3,481 to 3,672 | 1,376 to 1,385 / 3,949 to 4,102 |
| Bytes per useful byte | 17.3 to 17.4 | 15.4 to 15.8 |
| A leaf; a relay (Mbit/s) | 7.8; 108 | 6.0 to 6.5; 95 to 101 |

In two of the three runs with 55%, the guards raised the level to 200 after 26 s.

## Decision

The share stays at 45%. The packed format already meets both requirements. The higher share saves 11% of the bytes and reaches the leaf's goal, but it costs 75 ms of read p99, which is the main figure, and 500 ms of save p99, which misses its requirement already.

A separate level for the core was not built. At one load it only selects another row of the first table. It would help below the peak, where large records wait for leaf links that the low level makes thin, at the price of more bytes there.
Cover circuits do not matter at peak: clients' circuits replace all but one short circuit a second for each member, under 1% of the cells (computed). An idle leaf sends 1.9 Mbit/s (computed).
