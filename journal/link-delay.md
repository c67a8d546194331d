# The delay of a padded link

## Problem and roofline

On [320 peers](relay-core-at-320-peers.md), a short circuit took 387 to 441 ms from its entry relay to the member and back, against 300 of propagation. On 400 peers, with 12 ms ticks and link threads that ran 41% of the time,
the median round trips of the exit, middle and entry relays were 143, 286 and 441 ms. So each relay added over 20 ms in each direction.

| Part of one hop (ms) | Limit | Before | Why |
|---|---|---|---|
| Waiting for the link's tick | 6 | 6 | Half a tick. A shorter one costs packets |
| From the last read of the socket to the tick | About 1 | Up to 12 (computed) | The loop starts 1.5 times its peak work before the tick. At 41% that is the whole tick |
| Sending the links ahead of this one | 0 | 1 to 2 (computed) | All links sent in one burst |
| The link's queue | 0 | 2 at the median | |
| At a member, until the reply joins a frame | 1 | 12 | The frame was built before the read ended |

With six hops and the entry relay's own read, the limit at this tick is about 345 ms. Loss adds little to a short message, because [a repeat](repeated-cells.md) follows one tick later. A second one would remove a further 0.5% of 0.5% a link.
A parity cell needs several frames, since one frame's cells share their packets, and so would arrive no sooner than that repeat.

## Variants

`reference.json` at scale 1 on 48 peers for 35 s, with 800 users, 1,500 preloaded records, no churn and no tokens. The emulated round trips add up to 270 ms. Three variants ran at once on a 32-core virtual machine, which was 82 to 95% busy,
so only those of one group compare, and the percentiles of reads are too noisy to show these gains. Each cell has seeds 2, 3 and 4. The switches are in commit `656c596`, and clients used QUIC except in the first row.

| Group | Variant | Mean round trip of an entry relay (ms) | A member's read (ms) | A relay's link thread (%) | A leaf's |
|---|---|---|---|---|---|
| 1 | One phase | 460, 371, 357 | 12, 10, 12 | 15.8, 17.6, 15.4 | 2.9, 3.2, 2.8 |
| 1 | Four phases | 494, 359, 338 | 11, 9, 9 | 17.9, 20.4, 19.5 | 3.0, 3.2, 2.8 |
| 1 | Four phases, a leaf's wait, and 24 ms ticks on leaf links | 397, 349, 342 | 4, 3, 3 | 17.2, 19.4, 18.7 | 2.7, 3.0, 2.7 |
| 2 | One phase | 383, 418, 366 | 12, 11, 12 | 15.5, 16.8, 15.1 | 2.9, 3.1, 2.8 |
| 2 | **Four phases and a leaf's wait** | 351, 358, 340 | 3, 4, 3 | 18.4, 19.6, 18.5 | 3.2, 3.5, 3.1 |
| 2 | The same with 6 ms ticks on core links | 359, 355, 330 | 3, 3, 3 | 20.8, 20.9, 21.6 | 3.2, 3.2, 3.1 |

The chosen variant gains 26 to 60 ms, of which the leaf's wait is about 8. It costs a relay 3% of a core, and a leaf 0.3%.

On real machines at peak load, with other changes and one run each:

| | Limit | 400 peers, before | 1,600 peers, with phases, the wait and longer leaf ticks |
|---|---|---|---|
| Median round trip of an exit, middle and entry relay (ms) | 125, 240, 357 | 143, 286, 441 | 149, 274, 404 |
| A member's read | 1 | 12 | 2 |
| A relay's link thread: running, waiting for a core (%) | | 42, 18 | 36, 13 |
| A leaf's link thread, running (%) | | 2.9 | 1.9 |
| Packets that the median machine sends a second | | 27,500 | 22,500 |

The limit includes the longer leaf ticks. What remains is probably the wait for a core and the test network's own queues, which were not separated.

## Decisions

- **Phases.** Each link still has one fixed, public time in every tick. The loop's lead cannot exceed a quarter of a tick, and its bursts are a quarter as long.
- **A leaf always waits,** also in a tick without a request. Waiting only for a read would save the wake-up, but a late frame would then suggest that the tick had one.
- **One wake-up a tick stays rejected.** It [saved 3% of CPU time and cost 37 ms](link-loop.md#decisions). A leaf now wakes three times a tick, and a busy relay four to eight times.
- **Shorter core ticks** gained under 10 ms, or nothing, for another 2% of a core.
- **Longer leaf ticks** saved 5% of a relay's link thread, where halving the frames of 40% of its links had been expected to save 20%. The cost follows cells, and not frames. They add a computed 12 ms. They were rejected at first, and adopted after the first run on 4,000 peers, whose
  machines were limited by packets: leaf links sent a computed 10,700 of a machine's 21,000 a second, and a jumbo packet holds two of their frames. At an MTU of 1,500 they save no packet. A leaf also no longer wakes for the core's ticks, which the runs above still did.
- **Sleeping after the input and reading the socket again** was not built. With the same margins against a late frame, it gains a computed 2 ms a hop.
- **The thread's priority.** On 400 peers, 16 to a machine, relays' link threads waited for a core 18 to 27% of the time. One run with them at nice -5 had a read p50 of 1.18 s and no refusal, against 1.74 s and 1.2% in another, so the
  thread now asks for that. A relay with a machine of its own gains little.

## Where the thread's time goes

One profile of all link threads of 40 peers, in a test build: context switches 17%, allocation 7%, and no other function over 1.7%. On 4,000 peers a relay's thread ran 28% of the time at a third of the peak load, and 36 to 39% from two thirds on, so it does not saturate a core.
No single change was found that would save more than a few percent of it.
