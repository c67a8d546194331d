# Repeating cells instead of sending dummies

## Problem

Read p50 was 0.68 s against a target of 0.6. [Reply slots](reply-slots.md) make every reply wait for a high percentile of
short circuits' round trips. By estimate 6 to 10% of those lose a packet on a ring link, so the slot included a retransmission, of about 120 ms.
Half of all cells were dummies.

## Runs

Commit `6afd08f` has the switches. Each row is one 45 s run of `reference.json` on 64 peers and 32 cores, with seed 2, 2,500 records and no churn. Times are in ms.

| Variant | Read p50 | p99 | Small read p99 | Save p50 | Bytes per useful byte | Peer CPU |
|---|---|---|---|---|---|---|
| No repeats | 656 | 1,233 | 868 | 1,495 | 20.5 | 19.8% |
| Dummies repeat recent cells | 620 | 1,207 | 855 | 1,414 | 20.9 | 21.3% |
| Repeats of messages of up to 4 cells also go before long messages, unless 200 ms are queued | 572 | 1,226 | 835 | 1,384 | 20.8 | 20.6% |
| The same with 5 cells and 500 ms, and a tail probe | 567 | 1,236 | 827 | 1,377 | 20.9 | 20.2% |
| Row 3 with a tail probe | 580 | 1,242 | 858 | 1,409 | 20.9 | 20.8% |
| Row 5 with 8 links of twice the rate | 556 | 1,164 | 852 | 1,319 | 20.8 | 16.7% |
| The same, starting at three quarters of that rate | 567 | 1,234 | 812 | 1,342 | 19.0 | 17.5% |

In the last run the directory restored the full rate after 21 s.

## Decision

Messages of up to 5 cells, which are those that set the slots, and 200 ms, which protects long messages at the idle rate. Using only dummies
gains under half as much, because a busy link has none.

- **The tail probe was a wrong guess.** It is an empty message 20 ms after each burst on a client's TCP link, so that a lost last segment
  needs no timeout. The estimate was 0.17 s of small-read p99. It gained nothing, and was removed.
- **Eight links are better at 64 peers, and were rejected.** Among 3,500 storage peers they leave under one path of 4 links from an entry relay to a member. With that few, a member
  [named the guard](reply-slots.md#path-length) in 93% of trials. A gain that only small test clusters have would also make them a worse stand-in.
- A parity cell for each frame was not built. A frame's cells are lost together.

The first slot was later raised from the 97th to the 99th percentile, and an idle client now fetches directory changes before it starts. With a departure, read p50 is back at 0.67 to 0.70 s, so this gain paid for those defences.
