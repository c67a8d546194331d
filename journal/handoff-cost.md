# The cost of a full-shard handoff

`full-shards.json` [missed its targets](churn-on-real-processes.md) with the disk and the cores saturated. `cargo run --example measure_handoff` replaces one member of a shard with 305 records of 6 KiB, with all peers in one process on real stores. Figures are for all peers together, in a development build. Each pair is for a shard whose records are all new, then for an unchanged one. Checkpoints later write most pages a second time.

| | Before | After |
|---|---|---|
| Written, MB | 13.3, 14.8 | 7.3, 7.7 |
| Sent, MB | 7.1, 5.0 | 6.5, 5.0 |
| CPU ms with new records, 3 alternating runs | 1,155, 910, 1,053 | 818, 611, 888 |
| CPU ms with unchanged records | 928, 683, 886 | 794, 779, 801 |

The machine had a load of about 10 on 2 cores, so the CPU times are noisy. Between the two versions the example began to draw record IDs from one shard of 64, which the earlier store ignored.

## Each change

Written bytes are from disabling that change alone.

| Change | Gain |
|---|---|
| A shard's pieces are adjacent, so a newcomer no longer dirties several pages for each | 4.9, 4.9 MB written |
| Shares have their own row, so installing does not rewrite the manifest | 1.5, 1.3 MB written |
| Erasure does not zero pages that only the erased key could decrypt | 0.1, 1.4 MB written |
| A member neither receives nor verifies the commits of its own seal | 0.6 MB sent. New records cost 170 to 230 ms more than unchanged ones, and now no more than the noise |
| Commitments are combined with 25-bit integers | About 50 ms at the coordinator, by estimate. Within the noise above |
| No further seal while a member reshares 1,200 versions | Not measured |
| Confirmations count as progress, rank 0 yields to a takeover, and dealers ignore queued duplicates | Not measured |
| Client requests precede handoff work, and do not share its sync | Not measured |
| The lab preloads in shard order | Not measured |

## Wrong guess

Retry timers were blamed for the 7.4 MB of a handoff at 64 peers. A handoff without any retry sent 7.1 MB.

## The first seals after a departure

One run of `full-shards.json` at 64 peers then measured seal to activation at p50 1.2 s, p99 3.9 s and at most 5.6 s, and repair at p99 26 s. The probable cause, from reading: one epoch makes about 170 handoffs due, and all 56 storage peers seal one before any has dealt, so the limit of 1,200 versions does not apply. Each peer then queues about 9 handoffs, and those that pass 3 s can be repeated by a takeover.

| Option | Assessment |
|---|---|
| A lower limit on versions | Does not affect the first seals, and slows repair. |
| Members refuse seal requests when saturated | A partly sealed shard serves nobody while it waits. |
| A longer takeover delay | Leaves the queue, and lengthens every faulty coordinator's stall. |
| Up to 2.5 s of jitter before the first seals | Chosen. The shard serves meanwhile. |

In the simulator, with 20 peers and 76 handoffs, seals in the first 200 ms fell from 16 to 6, and the last activation came 0.5 s later. That is one seed, with no CPU cost. The effect at 64 peers is not measured.

## What remains

In a profile of an unchanged shard, curve arithmetic took about 40% of the samples. By operation counts most of it is the dealers' commitments: 9 members deal and 5 dealings are used, but asking only 5 would add a round trip whenever one lacks a record. Most remaining writes are each record's state, written at the installation and again at the erasure. Deriving states from the manifest on demand would avoid both, and was not built.

## On 64 peers

`full-shards.json` for 200 s, one run each. After the savings above, repair p99 was 26 s and seal to activation p99 3.9 s, against 52 s and 14 s before. After seal jitter, forwarded parts and releases were added, they were 36 s and 4.1 s. Jitter therefore did not shorten the tail, and the cause of the slower repair was not isolated.
