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

## Beyond the highest link rate

A guard's window follows only the link rate. Past capacity, or when peers lacked CPU time, nearly every operation still made a little progress, so few were refused and the backlog grew.

In an experiment, the window shrank while the median round trip was 700 ms above its base, and a crowded guard refused new large operations at once. Each row is one 30 s run of `reference.json`
on 12 peers at scale 4, which is 21 times the peak load a peer, with Zipf exponent 0.3 and no churn.

| Variant | Reads refused | Small reads refused | Check-ins refused | Read p50 (s) | Backlog after the load (s) |
|---|---|---|---|---|---|
| Fixed window | 5% | 4% | 4% | 3.0 | 33 |
| Adaptive window; a refusal ends any operation | 28% | 20% | 15% | 1.8 | 15 |
| It ends only large operations, and the window may fall to 64 | 8% | 1.1% | 0.8% | 2.0 | Not recorded |

The second row was worse for check-ins, because a connection with a large operation under way had no allowance left for them. The third **failed the lab's P1 check**: one
final read was refused four times, although the network was only busy. Eight waiting connections had counted as a crowd, however briefly they waited. Requiring a wait of 1 s (commit `cb79f65`) refused 6% of reads, with p50 2.4 s, and a tenth of those refusals still took over 20 s.

**It was reverted.** It had been tested only beyond capacity and on the reference load. With it, `load-step.json` had read p99 10.9 s instead of 2.0, and `slow-relays.json` and `heavy.json` refused 7% and 13% of reads
instead of none. The probable cause is that reply slots and a low link rate also lengthen round trips, so the window shrank when that could not help, and then grew slowly. After the revert the first two had read p99 2.1 s and no refusal. Quick refusal beyond capacity remains unsolved.

A fixed threshold for the round trip was rejected, because a network of distant peers would always exceed it. The first runs, at Zipf exponent 0.8, timed out with and without the change. The probable cause is that the busiest
record got more writes than the 1.7 a second that one client saves in order.

## The lab's final reads

On 2 cores, one test run stalled 274 of its 491 final reads, and failed P1 with a refused one. The lab had moved 16 peers to a 10 ms tick, which by the measured CPU cost needs more than 2 cores. It now [keeps the tick](eased-checks.md#the-labs-final-reads), and fixes the rate.
A model review found the checks as strict as before. This removes the probable trigger only: peers that lack CPU time still degrade badly.

## What an unsettled cluster waits for

The lab now lists it. One run of `release-storm-faults.json --peers 64 --users 1200 --seed 90417` used the development build of `d66d177`, on 32 saturated cores.
It had no violation or lost record, and all 9,160 due releases fired, at most 376 s late. It refused 62% of reads, and the emulator's lag had a p99 of 839 ms.

After 180 s, 12 shards still needed a handoff, and 2 peers lacked a link. Of 1,341 handoffs, half kept their shard sealed for over 16 s.
The missing links were probably [a fault of the status](handoffs-reported-missing-links.md). An earlier run, of a release build, refused 9.7% of reads.

Release builds then ran alternately on one 32-core virtual machine, with that seed and size. The workload was shortened to 75 s, with the same storm and faults, but a partition of 40 s that ended 3 s before the load. The wait was shortened to 60 s.

| Build | Reads refused, in 3 runs | Every seat complete, after the load (s, sampled every 15 s) | Settled within 60 s |
|---|---|---|---|
| `2af9775` | 20.5, 12.2, 14.4% | About 60, 45 and over 45 | 0 of 3 |
| `4db1000` | 18.0, 16.5, 15.9% | About 60, 45 and 45 | 1 of 3 |

The ranges overlap, so the 62% more probably came from the development build than from a regression. The partition alone accounts for most of these refusals:
with a fifth of the peers cut off, a computed 26% of the shards lack a quorum, for 40 of the 75 s.

In the two unsettled runs of `4db1000`, 1 and 2 shards were still due. In the first, no handoff completed for 15 s on a machine that was 60% idle. Which timeout that shard waited for was not isolated.

The full workload then ran with the lab's 180 s limit, without final reads, 3 times alternately. No run settled.

| Build | Reads refused | Shards that still needed a handoff |
|---|---|---|
| `2af9775` | 11.5, 6.6, 6.4% | Its lab does not list them |
| `0460a30` | 7.4, 7.3, 8.3% | 10, 5, 5 |

In each run of `0460a30`, every seat served and was complete over 100 s before the limit, apart from brief later handoffs. So those shards waited for a timer, not for CPU time: probably for [copies that obsolete ones starved](obsolete-copies-delayed-handoffs.md).

## Collapse in virtual time

Twelve peers had a fixed rate of 60 cells a second, and clients of one guard read one record at once. Each row is one run.

| Reads | Size (KiB) | Time until the last ended (s) | Refused | One read alone (s) |
|---|---|---|---|---|
| 30 | 128 | 6.8 | 0 | 2.4 |
| 16 | 1,000 | 20 | 0 | 3.7 |
| 32 | 2,000 | 25 | **32** | 4.0 |

The last row is a collapse: no read completes. The probable cause is that nothing limits how many operations share the links, so each gets too little to avoid a refusal.
[Admission](admission.md) later fixed it; [the first attempt](#beyond-the-highest-link-rate) made other loads worse. The first and last rows are the expected failures `reads_of_a_surge_end_within_3_s` and `overload_answers_some_reads_and_refuses_the_others_within_20_s`.

Two further leads come only from reading. The overlay's event loop always prefers its tick, so a peer whose ticks overrun handles little input. A coordinator's timeouts, and the age at which its attempt frees a slot, ignore the peer's own backlog.
