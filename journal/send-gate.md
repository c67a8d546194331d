# The client's next step, and the first slot

## Problem

With 15% of the machines stalling, an observer of all links named [3% of the shards](early-replies.md#on-real-machines) after 100 reads. The limit is 2 points above chance. On real machines the first slot
was also at its limit of 850 ms, twice the median round trip, and every save and large read waited for it.

## Method

`tiwa-lab adversary workloads/stalling-peers.json --peers 4000 --simulate --duration-s 5 --only "round trips"`, with switches for what the observer is told. A top-1 of 3% in 200 trials cannot tell variants apart,
so each row has `z` instead: how many standard deviations the true shard scores above the others after 100 operations, as a mean of 60 to 100 records. Its standard error is about 0.13. A `z` of 2.0 gave a top-1 of 3%.
The simulator first gained the product's tick phases and leaf ticks.

## Where the leak was

| Operation | The observer sees | `z` |
|---|---|---|
| One stripe, with early replies | Only the replies | 0.1 |
| | Also whether 7 were early, as the score assumed | 1.7 |
| | **Also the time of the client's next message** | **2.4** |
| | The same, if the client waits for 8 early replies | 1.9 |
| | The time, with the early slot at the 95th percentile, 42 ms later | 2.1 |
| One stripe, without early replies, like a write's pieces | The replies | **2.0** |
| Several stripes | The replies | 0.9 |

Two guesses were wrong. Large records were suspected, and leak least, because queues blur their times. And the score had been too low: a next step shows not one bit, but how many dummies came before the seventh reply.
Writes had no score at all.

## The gate

A result that returns to its caller shows nothing on the network. Only the next message does, or the end of the connection. So the client delays that, and a read's own latency stays.

| Variant | `z` | Cost |
|---|---|---|
| Results wait for all 9 early replies | 1.3 to 1.8 | Every read waits for its slowest entry relay |
| Random dummies for single circuits | Not run. By calculation the information falls by 14% | Four times as many reads miss their early quorum |
| The next message waits for the round's end | 1.8 | 10 to 60 ms for a dependent step |
| **And for the final replies in 1 of 12 operations** | **1.3** | Those steps wait another 100 to 200 ms |

About 6% of the operations really lack an early quorum, so the decoys make over half of the visible misses false. The gate counts messages and never opens them, so it cannot depend on which were dummies.

It does not cover a client with concurrent operations, whose next message may follow any of them, nor a caller that takes longer than the gate for its next step, whose own delay then blurs the time.
It costs a command a computed 40 ms for each step that follows a small read or a commit.

## The first slot

| Change | `z` without early replies; with them, from the replies alone | First slot with stalls (ms) |
|---|---|---|
| Before | 2.0; 0.1 | 522 |
| A margin of 55 ms instead of 25 | 1.2 | 552 |
| Final replies an eighth after the first slot, not a quarter | 2.0; 0.6 | 522, and 583 instead of 645 for those |

The margin now follows the tail, from 25 to 55 ms, so equal machines do not pay for it. The final replies get the eighth, which makes a miss and a decoy cheaper.

**Circuits beyond 850 ms no longer count.** On 1,600 real peers, 2% of the paths took 3 to 4 s, and a slow relay of a small core is on 8% or more. Once they exceeded 3%, the slot rose to 850 ms, which hid none of them.
With 15% of the circuits at 1.4 s and the others at 400 ms, the slot is now 425 ms. An earlier rule had ignored the slowest fifth whatever their time, and [leaked 74%](early-replies.md#the-slots-leaked-already); a circuit that the slot can hide still raises it.

## Result

With the gate, the new margin and a quarter of the small operations without early replies, the stalling network scored a top-1 of 0.75% (0.3 to 2.2) in 400 trials, for an observer that is told more than before.
True positives at 1% false positives stayed at 22%. On equal machines they are 20%, against 14% in the last published table, which had neither leaf ticks nor next steps.

A real trace of 64 peers with a departure was discarded: its machine was saturated, and the control of the handoff analysis failed. Handoffs therefore have no score from real processes of this build.

## Saves

On 320 real peers at peak, reads then met their requirement and saves did not: 1,641 ms at the median and 3,318 at p99, in 8,856 saves. The 29% that were new records explained both.

| A new record | Measured (ms) | Cause | Change |
|---|---|---|---|
| Waits for its token | 780 | The exchange waited for the first slot, and only a vault staged a record meanwhile | It gets an early reply. The issuer follows from the voucher, so a late path shows no shard |
| Commits, up to 64 KiB | 801, against 682 for an overwrite | The test for an early reply did not match a commit inside an admission. That also showed its guard which commits have a token | It matches |

Queued saves of one record pass no gate, since each delay would add to all later ones. None of these changes was measured on real machines. On equal emulated ones, where the two slots are 40 ms apart, [saves did not change](link-costs.md#result).

## Not built

| Idea | Computed gain | Why not |
|---|---|---|
| Early replies for a write's pieces | 40 ms of a save on equal machines, and about 100 on slow ones | Each commit follows its own member's reply, which shows the dummies, with a `z` of about 2.4. Commits to all 9 at once need another state of the write, and the gate takes back half of the gain |
| Cancelling the final replies after an early quorum | 0.4 bytes for each useful one | The guard settles a circuit's cost from its final reply. The cancellation needs 200 ms, so a miss would cost more |
| No first slot for the later pieces of a large read | 70 ms of read p99, and up to 400 on slow machines | No analysis scores more than 27 circuits of an operation |
| More redundancy against loss | None at the median | Loss is not what reads wait for. With 0.5% on every link, short round trips have a median of 326 ms and a p99 of 371, because a repeat follows within a tick. A quorum covers the rest |
