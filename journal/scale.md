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

## Full record sizes on rings

These runs had at least a core a peer, Zipf exponent 0.6 and one departure, and lasted 45 to 60 s. None had a refusal,
a violation, a lost record or fewer than 7 live shares. Their build precedes the relay core, the present reply slots, client sync and repair at silence, and it used mimalloc.

| Workload | Peers | Hosts | Cells a second | Read p50 / p99 (s) | Save p50 / p99 (s) | CPU | Mbit/s | MiB | Repair p99 (s) |
|---|---|---|---|---|---|---|---|---|---|
| `reference` | 64 | 9 | 200, then 250 | 0.63 / 1.36 | 1.32 / 3.16 | 26% | 37 | 66 | 20 |
| `reference --scale 3` | 64 | 24 | 600 | 0.60 / 1.24 | 1.27 / 2.79 | 36% | 101 | 71 | 20 |
| `heavy` | 64 | 20 | 600 | 0.69 / 1.46 | 1.52 / 3.35 | 33% | 101 | 72 | 19 |
| `reference --tick-ms 10 --cells-per-frame 3` | 320 | 44 | 300 | 0.77 / 1.48 | 1.58 / 3.10 | 24% | 49 | 67 | 21 |

Above 256 storage peers, its paths had one more link. One 32-core machine carried 128 peers and their `reference` load, but not 192.

## 4,000 peers on rings

```sh
tiwa-lab hosts plan workloads/scale.json --hosts hosts --output plan.json \
  --tick-ms 40 --cells-per-frame 6 --fixed-link-rate --setup-s 45 --recovery-s 40 --no-tokens
```

The build precedes the relay core. The run had 256 hosts, 65,536 shards, 300,000 connected users and 10% churn an hour. Half a core a peer cannot carry the
reference sizes, so **records had 4 to 64 KiB, and links had half the 320-peer rate, with 40 ms ticks.** The preload was
500,088 records, or 8 a shard, and took about 17 s.

The load lasted 200 s, at a third of the peak rate except from 30 to 60 s. The faults were:

| Time (s) | Fault |
|---|---|
| 91 to 95 | One host destroyed, one without power for 8 s, one paused for 20 s, and an authority's clock set an hour ahead |
| 147 to 169 | 20% of the peers cut off, 3 authorities among them |

| Measure | Target | Result |
|---|---|---|
| Broken promises | 0 | 0, in 1.9 million checked operations |
| Lost records | 0 | 0 of 565,140, all read back |
| Storm of 10,000 releases in 30 s | 10 minutes | Every due release arrived: p50 47 s, at most 248 s |
| Fewest live shares, before the faults | 5 | 6. During the partition, one record had only 1 reachable |
| Departure to silence, before the faults | | 8.0 s, at most 9.2 s (10 departures) |
| Departure to 9 shares, p50 / p99, before the faults | p99 30 s | 13 / 25 s (1,153 shards) |
| Sealed shard, p50 / p99 | | 1.9 / 19 s (28,489 handoffs) |
| Epochs a second, at one authority | | 2 to 3, and at least 0.7 around the partition |
| Read p99 at peak | 1.5 s, limit 3 s | **Missed**, see below |
| CPU a peer at peak, against 64 peers | 1.3x | **1.4x.** Paths have 4 links instead of 3, and the 64 peers had no churn |
| Bandwidth a peer, against 64 peers | 1.3x | Equal, but only because the link rate was fixed |

An authority took 31% of a core and 196 MiB.

### Latency

| Load | Peers | Read p50 / p99 (s) | Refused | CPU | Mbit/s | MiB | Open files |
|---|---|---|---|---|---|---|---|
| A third of the peak rate | 64 | 0.75 / 0.93 | 0 | 9% | 24 | 29 | 134 |
| | 4,000 | 1.29 / 2.37 | 0.07% | 14% | 24 | 56 | 260 |
| Peak: 6,000 reads and 2,000 writes a second at 4,000 peers | 64 | 0.75 / 0.98 | 0 | 11% | 24 | 30 | 137 |
| | 1,000, with 40% churn an hour | 1.11 / 2.01 | 0 | 15% | 24 | 42 | 280 |
| | 4,000 | 3.78 / refused | **27%** | 16% | 24 | 58 | 273 |
| | 4,000, with the build of the full-size runs and 4 cells a frame | 1.32 / 3.39 | 0 | 15% | 17 | 77 | 266 |

Each row covers 30 s, with 16 peers a host. The 64-peer rows are means of 3 runs.

**Over the whole 4,000-peer run, 32% of reads were refused.** On 121 of the 201 hosts with users, mostly the slower ones, the load generator fell behind at the peak, and most stayed behind until the load ended.
The other 80 had a read p50 of 1.49 s at peak, with 0.6% refused and a p99 of 28 s. They had 0.3% refused after the three hosts failed, and 2 to 3% from the partition on.

The [probable cause](#the-second-4000-peer-run) is that each of a host's 1,500 clients verified every directory update. A [compact view](../docs/client-view.md#measurements) makes that work cheaper.
