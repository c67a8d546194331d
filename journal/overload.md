# Overload of the overlay

## Problem

The first full run of `reference.json` on 16 peers collapsed, although every test and every light run
had passed. A queueing model of 3,500 peers had suggested 9 cells a frame, and the estimated mean
utilization at 16 peers was about 55%. That guess ignored skew: one hot 2 MiB record adds about 30%.

Once queues passed 1.5 s, every circuit became overdue and was sent again while its original was still
queued, and refused circuits were retried at once. The retries alone then kept the links full.

## Runs

16 peers, 180 s, release builds on a 32-core virtual machine.

| Variant | Cells a frame | Reads refused | Read p50 | Read p99 |
|---|---|---|---|---|
| Hedge every overdue request, retry at once, admit up to 1 s of queue (3 seeds) | 9 | 48 to 59% | over 60 s | refused |
| Hedge budget, backoff, admit up to 400 ms (2 seeds) | 9 | Stopped: the backlog outlasted the load by over a minute | | |
| The same (2 seeds) | 14 | 0 | 0.78 to 0.80 s | 1.45 to 1.63 s |

The first row also saturated the machine's CPU, mostly with retries, so it overstates the effect. The
three changes of the second row were not measured separately, and the first variant was not run at 14
cells. The measured gain therefore belongs to the link rate. It costs 56% more cover traffic: 43 Mbit/s
a storage peer instead of 28.

## Decision

The default is 14 cells, and the directory doubles the rate at 70% utilization. The second row showed
that limiting retries is not enough while no operation ever gives up: each one made a little progress,
which reset its stall timeout. An operation is now refused when relays keep refusing its circuits to
three members. That rule has a unit test, but no run at 9 cells has measured it.

A hedge budget that grows only when a hedge wins separates loss from queueing without a clock: under
queueing the original arrives first.
