# Scale

## Question

One machine has no real delay or loss, and holds too few peers for paths of 4 links, which start at 257
storage peers. Do the directory, the overlay and repair hold at 4,000 real processes, with real delay and
loss, the target's load, and failures of whole machines? The steps are 32 cores, then a few hundred peers on
separate machines, then 4,000 only if that works.

At first they did not. After [changes](mass-failures.md) the directory and repair do, and latency misses its target. The figures are in [the manual](../docs/scale.md).

## What grows with the peer count

`cargo test --test directory measure_growth -- --ignored --nocapture` times the real functions. These are from before any
change, at opt-level 2 on one EPYC core. The timing was not repeated afterwards.

| Function | 64 peers | 4,000 peers | Decision |
|---|---|---|---|
| A peer's links, at each change of any peer | 65 µs | 199 ms | Count the peers that rank higher and stop at 64, instead of sorting all for each guard |
| Rings, at peers and clients | 35 µs | 7.0 ms | Sort precomputed scores |
| A guard's entry relays | 3 µs | 354 µs | Select, then sort 64 |
| Storage thread, each epoch | 0.4 ms | 2.7 ms | Unchanged: under 1% of a core |
| Storage thread, each tick | 54 µs | 84 µs | A wrong guess |
| The listener's scan of addresses | 0.06 µs | 4.7 µs | A wrong guess |
| Serving / applying a client's update | 2 / 355 µs | 106 / 545 µs | Unchanged |
| Choosing 9 paths | 52 µs | 512 µs | Unchanged |
| Generating, parsing and verifying genesis | 8 ms | 0.96 s | Unchanged: once a process |

By calculation, audits would keep about 900 idle connections open at each peer. Above 200 routes they now close after 15 s,
and storage peers had 264 open files. No first handoffs are needed, because genesis seats incarnation 1.

## The tool

A coordinator would need a control channel that survives the faults, so hosts share only a plan and a start time. Merging
histories would need comparable clocks and, by estimate, gigabytes. Each record has one owner, so each host checks its own.
For the preload, each host repeats a record's whole write with temporary stores for the other members. That is up to ten times
the work, but only product code. Envelopes are randomized, so releases go through the network.

## Runs

These took 484 core-hours, about 400 of them for the last. The later runs brought the total to about 1,320.

| Run | Result |
|---|---|
| 128 peers on 32 cores, `reference`, no delay | Passed, with 16% idle |
| 192 peers on 32 cores | Links fell to 25 of 33 Mbit/s, and the set-up was 16 s late. Stopped |
| 320 peers on 20 hosts, `reference` sizes, 200 cells a second | Read p50 0.99 s and p99 2.9 s with 20% idle. Collapsed after a power loss and a partition. Stopped |
| The same with 4 to 64 KiB, 100 cells a second and only the partition | p50 1.15 s and p99 2.6 s before it. Kept every promise, after about 4,900 handoffs for a 20 s partition |
| 320 peers on 44 hosts, 300 cells a second | p50 0.77 s and p99 1.48 s. Cores and link rate changed together, so their shares of the gain are unknown |
| 64 peers: `reference`, 3x, `heavy` and `scale` | Passed. QUIC carries 101 Mbit/s a peer when it has the CPU time |
| 1,000 peers on 64 hosts, 40 ms ticks, churn only | Passed with 30% idle, so 4,000 fit the 2,048 available cores |
| 4,000 peers on 256 hosts | Held for 110 s, then the directory slowed down. Stopped at about 260 s |

Running the 1,000 peers without machine faults was a mistake. It might have shown the collapse at a quarter of the cost, and
in time for a fix and a second run. The first 320-peer run already had a hint, 86 epochs in 200 s, which was blamed on its CPUs.

A race in the lab discarded 37 of the 201 histories when the last run was stopped. A host now checks its history in that case too.

## The second 4,000-peer run

It followed the [changes for mass failures](mass-failures.md), and had 150 cells a second instead of 100, which at 1,000 peers had cut read p99 from 2.99 s to 2.15 s.
It kept every promise, but 32% of its reads were refused, from the start of the peak and so before any fault. The refusals depend on the user's host:

| Hosts, by the time of their preload (s) | 12 to 16 | 16 to 17 | 17 to 18 | 18 to 19 | 19 to 26 |
|---|---|---|---|---|---|
| Reads refused at peak | 7% | 14% | 20% | 35% | 58% |

57 of the 201 hosts had under 0.5% refused over the whole run, and the load generator's scheduler ran up to 2.6 s late. The probable cause is that each of a host's 1,500 clients
applied every epoch while it had an operation open. Slow operations keep more clients active, so a host that fell behind stayed behind. At 1,000 peers, the
busiest users of the slowest hosts had already stalled for 30 s. Dismissing that as an effect of the test machines, without fixing it, was a mistake.

A host's clients now share the epochs that they verify. A third run at 4,000 peers was to confirm the cause, but its machines did not start, and the attempt took the budget that it needed.
One run each of 1,000 peers at peak, with 40% churn an hour to match that size's epochs, gave the following. Neither had a refusal, so they do not confirm the cause.

| Clients | Load generator's CPU | Its MiB | Scheduler lag p99 | Read p50 / p99 (s) | `effective_repair_s` |
|---|---|---|---|---|---|
| Each applies its updates | 91% of a core | 1,523 | 52 ms | 1.13 / 2.98 | 10.4 |
| They share epochs | 47% | 774 | 10 ms | 1.11 / 2.01 | 10.3 |
