# What the relay core costs in privacy

## Problem

The [relay core](relay-core.md) concentrates circuits: 307 relays instead of 3,500, and 4 paths from an entry relay to a member instead of about 19. The requirement was that
scores 1 and 2 stay within 2 points of chance, and that a hostile tenth of the peers links no more than before. Both designs were simulated before the rings were deleted.

## Method

`tiwa-lab adversary workloads/reference.json --peers 4000 --simulate`: 400 records, each read 100 times, at peak load and without churn. The rings are commit `3e9fdb7`.
Their rows of scores 1, 2 and 5 are the published ones of `0c7fafb`. The core's queues are modelled at 73% use, and the leaves' at 30%.

| Top-1 after 100 reads, % (95% interval) | Rings | Core |
|---|---|---|
| 1, observer: round trips | 0 (0 to 1) | 2.25 (1.2 to 4.2); **0.5 (0.1 to 1.8)** with the margin below |
| 2, guard | 0 | 0 |
| 2, any relay names the user | 0.2 | 0.2 |
| 2, member | 0 | 0 |
| 3, a tenth of the peers, by members | 5.0 (3.3 to 7.6) | 4.5 (2.9 to 7.0) |
| 3, a tenth of the peers, by exit relays | 10.5 (7.9 to 14) | 9.2 (6.7 to 12) |
| 4, the user's link and one relay | 1.5 (0.7 to 3.3) | **18.7 (15 to 23)** |
| The same, as the entry relay alone | 0 (0 to 1) | 2.3 (1.2 to 4.2) |
| 5, a member names the guard | 5.8 (3.9 to 8.5) | 0.3 (0.1 to 1.5) |

- The cost is the one that a model had predicted (22% against 1.7%). It is an upper bound: the relay is told which of its circuits are the user's.
- The member learns nothing of the guard now, because its exit is drawn without regard to the entry relay. That analysis' control could no longer succeed, so controls now have at most 2 links.
- Counting a coalition's exit relays was new, and doubles its score in both designs. It is bounded by the chance of having the user's guard.

## The observer of all links failed the limit at first

The review had expected no change here. But a member now has so few paths that a reply which misses the first slot, on a path whose visible frames predict that, nearly names it.

| Change of the reply slots | Trials | Top-1 | True positives at 1% | Median round trip (ms) |
|---|---|---|---|---|
| None | 400 | 2.25% | 31% | 404 |
| Twice the transmission time for each cell beyond 2 | 400 | 0.25% | 21% | 460 |
| Three times, for each cell beyond 6 | 400 | 2.0% | 28% | 480 |
| First slot 25 ms later (chosen) | 400 | 0.5% | 12.5% | 426 |
| First slot 48 ms later | 200 | 0% | 13.5% | 448 |

The first guess was long replies, since a workload of small records scored 2.5% true positives and one of medium records 11%. It was wrong: a wide margin for long replies alone changed
nothing. The leak is in short replies, whose time the frames predict almost exactly. The small workload also ran at a lower link rate, which confounded that comparison.

A margin beyond 25 ms buys nothing. The remainder is probably a cell that is lost twice on one link, which is visible and later than any margin; that was not isolated. The simulator loses
a whole frame with any of its packets, so it has about 9 times as many of those as a link with one cell a packet. It was left so. True positives remain 12.5%, against 2.2% on the rings.

Fuller queues add noise, and 320 real peers used only 32% of the core. With 32% and 20% instead of 73% and 30%, the final slots scored 0.25% and 11% true positives, against 0.25% and 13.5%.

## A real trace

One run of `tiwa-lab adversary workloads/reference.json --peers 64 --users 1000 --duration-s 60 --only observer`, on a busy machine, with the margin. Every control passed. The figures are resampled from 5,585 operations, and chance is 0.1%.

| Observer, top-1 after 100 operations | % (95% interval) |
|---|---|
| Timing and volume | 0.14 (0 to 0.8) |
| Round trips | 0.05 (0 to 0.3) |
| Handoffs | 7.5 (2.3 to 14) |

A run has at least one departure, which in 60 s is 9 times the planned churn. The rings scored 11% at 5 times. The planned churn, scores 2 to 5 on real traces, and unequal link delays remain unscored.
