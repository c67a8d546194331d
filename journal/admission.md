# Admission at the guard

## Problem

Guards refused nothing. Beyond capacity every operation made a little progress, refusals took over 20 s, and check-in p99 was 28 s. The window counted each circuit as 15 cells, so
small reads stalled at 80 a second on idle links. [An earlier attempt](overload.md#beyond-the-highest-link-rate) shrank the window when round trips grew, and made other loads worse.

The limit is the network's capacity in cells, and one round trip to the guard for a refusal: 80 ms.

## Options

| Option | Outcome |
|---|---|
| Refuse when the guard's queue is long | Kept only as a fallback. It needs a standing queue, and depends on how fast members answer. |
| A budget from the share at the current rate | Rejected: it refuses a surge that the rate would have followed |
| **A budget from the share at the ceiling, and a window from the share at the current rate** | Chosen |
| A bucket for each address | Rejected: a Tor exit has many users. Adding half of the address's debt to the total leaves the others room, without a fixed quota. |
| Labels for check-ins and continuations | Rejected. The guard derives a control batch from its size, and a continuation from the connection's recent circuits. |
| Declare each piece's true size | Rejected: a cover read always knows it, and a real one often does not |
| Reserve a slot for each refused batch | Rejected: clients that do not return would waste it. A returning client gets a higher limit instead. |

## Attempts

Virtual time, 16 peers at a fixed 60 cells a second, which is a capacity of 4,160 cells a second. 240 users read 4 to 768 KiB at 3 times that for 30 s. At 70% of it the goodput is 1,389 KiB/s.
One run a row. Each row includes the earlier ones.

| Change | Goodput (KiB/s) | Answered: p50 / p99 (s) | Slowest refusal (s) |
|---|---|---|---|
| Rings. Budget of 90%; the window always fits one large write; a short reply is refunded | 504 | 3.7 / 25 | 30 |
| No refund for a reply of one cell; that large window only below the budget | 1,009 | 1.4 / 22 | 26 |
| Admitted requests do not expire while the client is served, and the oldest get every second turn | 1,235 | 3.3 / 19 | 12 |
| A longer window, and the new link loop | **375** | 2.0 / 9.7 | 15 |
| The core. A retry uses the cells that its refused circuit has paid, and small retries wait instead of ending the operation | 2,004 | 3.8 / 9.7 | 0.08 |
| Budget of 75% | 1,620 | 1.6 / 6.4 | 0.08 |
| Budget of 60% | 1,140 | 1.2 / 2.6 | 0.08 |

The wrong guess was that a budget below capacity is enough. The busiest links fill first, and their relays refuse circuits with one cell, which the guard cannot read. Refunding those admitted more
work just then. Charging their retries again got the retries refused, which discarded operations that were nearly complete. The fifth row changed the topology too, so it does not isolate that fix.

The budget is 80%, between the rows, because the highest goodput costs a median of nearly 4 s. It gives 1,681 KiB/s, which is 84% of the highest, with p50 2.3 s and p99 6.8 s. A run with admission switched off did not finish in the time allowed.

Retries were at first never refused, up to half of the admitted cells. Three flooding connections used that to push the debt past everyone's limit, and 4 of 328 other reads were refused. Retries now have a higher limit instead of none. That limit, and the one for continued work, then let 8 flooding connections shut out another user of their address, so both fade with a connection's debt.

## Real peers

On rings, the commit before admission, the hedge budget and the rate by demand against the commit with all three. The six workloads ran at once on one 32-core machine, three times alternately, with `--scale 1 --no-tokens`,
on 16 peers, and 12 for `overload`. The host took CPU time from one run of each build. A dash is a run that had not ended after 85 s.

| Workload, read p99 (s) | Before | After |
|---|---|---|
| `small-reads` | 23.9, 24.6, 25.8 | 1.08, 1.28, 1.12 |
| `surge` | 5.1, 2.9, 4.6 | 1.56, -, 1.50 |
| `paused-guard`, the 10 s with the pause | 3.1, 4.9, 5.4 | 2.8, -, 3.0 |
| `lossy-links` | 4.5, 8.1, 10.1 | 17.9, 3.4, 2.8 |
| `hot-read`, the hot record included | -, -, - | 6.8, -, 7.8 |
| `overload`: delay of a refusal, p50 / p99 | 27 / 50, 15 / 39, - | 0.11 / 3.7, -, 0.14 / 10.7 |
| `overload`: check-in p99 | 38, 28, - | 3.1, -, 7.7 |
| `overload`: read p99 from 10 s after the load fell | 17, 5.6, - | 1.2, -, 1.5 |
| `overload`: circuits for each planned one | 2.3, 2.0, - | 1.05, -, 1.16 |
| `overload`: useful MiB | 765, 798, - | 698, -, 685 |

`overload` offers only a little more than that network carries. The old build delivered more bytes, by finishing its backlog after the load had fallen.

On the core, with the final rules: one run each of a development build, on a busy 32-core machine with 3 or 4 runs at once. These are only indications. None broke a promise or lost a record.

| Workload | Read p50 / p99 (s) | Circuits for each planned one | Notes |
|---|---|---|---|
| `small-reads` | 0.94 / 1.18 | 1.00 | |
| `surge` | 0.65 / 1.43 | 1.03 | p99 2.3 s in the 10 s with the step. The rate first rose after 2.3 s. **One of 252 writes was refused** in those 10 s. |
| `paused-guard` | 0.62 / 2.39 | 1.09 | p99 2.7 s in the 10 s with the pause. The rate doubled for 20 s. |
| `lossy-links` | 0.74 / 1.54 | 1.04 | It no longer gets slower with time |
| `distant-peers`, 220 ms, 40 s | 1.41 / **4.89** | **1.17** | The cause was not isolated. The window holds only 1.25 round trips, so large operations may wait for it. |
| `hot-read` | 0.78 / 6.64 | 1.02 | Reads of up to 64 KiB had p99 1.04 s. Other large records were not separated from the hot one. |
| `overload` | 0.73 / refused | 1.01 | 9% of reads refused, with a delay of p50 0.10 s and **p99 3.0 s**. Check-in p99 3.6 s, none refused. Read p99 0.96 s from 10 s after the load fell. No peer removed; some record had only 7 live shares. |

## What remains

- A guard cannot use the share of an idle guard. That needs a certified signal that the network is below its ceiling. So `reads_of_a_surge_end_within_3_s`, which sends 30 reads through one guard at a fixed rate, takes about 6.5 s.
- [Later work](delivered-capacity.md) let a guard borrow two shares, which made that 4.6 s, and [limited busy records](hot-records.md). Those reads need about 2.9 s at that rate (computed).
- No run had 3 times the capacity on real peers, half the CPU time that its load needs, or repair under overload.
