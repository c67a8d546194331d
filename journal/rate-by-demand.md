# The link rate follows the demand

## Problem

The rate followed how full the links were. Full links do not show how much more is needed, so it rose one step every 15 to 25 s at 4,000 peers. Links that a guard's window kept empty never raised it.

The limit is the time to measure a surge, plus a vote, an attestation, an epoch and its flood: about 0.6 s after the measurement, on 80 ms links.

## Options

| Option | Outcome |
|---|---|
| Guards report their cells, and authorities add them up | Rejected. One liar moves a sum, and an authority that is also a member could match a large operation with a guard's report. |
| A mean that clips the highest reports | Rejected: with 3 guards it is the median anyway, and it still needs constant reports |
| Count one guard's report up to a bound | Rejected: the bound follows the rate, so a liar ratchets it up |
| **Each guard votes for a step, only if it differs, and the median wins** | Chosen |

Authorities attest to every step that has a majority, so they agree on one although their votes arrive at different times. Votes and attestations for a higher rate do not wait for a tick.

The cost is that one user no longer raises the rate. A single large transfer on a small idle network stays at the lowest rate, which also hides it.

## Measurements

In virtual time, on 16 peers with a step from 2% to 200% of the capacity, the rate rose after 0.8 to 1.0 s, and read p99 was 1.7 to 1.9 s. With votes switched off, the run did not finish in the time allowed.

On 16 real peers, `surge` saw the first rise after 1.9 and 2.4 s, against 4.1 to 4.9 s before. Its demand is under twice the capacity, so measuring it takes most of a second.
[Its latency](admission.md#real-peers) includes the other two changes.

## Overshoot

The first version raised the rate to twice the demand of any period, and held it for a minute. **That cost far more padding than expected.**

| Run | Rate that fits (cells a second) | Rate reached | Bytes that peers sent, against the build before |
|---|---|---|---|
| `surge`, 16 peers | 200 | 500 to 600 | 1.4 to 1.7 times |
| `paused-guard`, 16 peers | 200 | 500 to 900 | 1.7 to 2.7 times |
| Peak, 320 peers on the core | 250 | 400 | |

The probable causes are two large operations in one second at two of three guards, and retries to a stopped member. The rate keeps the highest of many noisy samples. Now one connection counts at most half of the share,
a period of 1 s raises the rate only to 85% utilization, the targets are higher, and the rate may fall after 20 s.

## Retries raised the rate during a collapse

On 320 peers at peak, a rate of 400 overflowed one machine's packet queue, and cutting off another machine spread the losses to all. The rate then **rose to 900**, with 2 to 6% of the cells in use, because
retries counted as demand. Small batches, and connections that lose most circuits, no longer count. Under heavy loss the measured demand then falls, and the rate should follow it down. That run has not been repeated with this change.

## Missed ticks

A relay that lacks CPU time cannot carry a higher rate, so most relays' missed ticks lower a ceiling. It recovers one step at a time, because a jump back to the maximum would repeat the overload every minute.
It never goes below the groups' minimum, or a busy test machine would refuse all load. This has tests of the votes and the rules, but no run on starved machines has triggered it.
