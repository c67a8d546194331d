# Constant-rate links or Poisson mixes

## Problem

Constant-rate links cost an idle volunteer 8 Mbit/s. Loopix hides traffic with random delays and loop cover on a few
relays instead. Commit `14935eb` builds that: 3 layers of 4 mixes between guards and members, a memoryless delay of
20 ms on average for each cell at each hop, 10 loop cells a second on every link, and the guards' cover circuits.

Clients do not send at a constant rate, as Loopix's do, because 2 MiB records would then take minutes or cost every
client megabits. A mix's loop is a dummy on one link, which looks the same to an observer.

## Runs

64 peers on the emulated reference network. The quiet and the peak cluster of a design shared one 32-core machine. The score is the top-1
accuracy of the observer's timing and volume analysis, whose chance is 0.1%; figures after 10 and 100 operations are resampled.

| Design | Load | Duration (s) | Score after 1 / 10 / 100 operations | Read p50 / p99 (s) | Mbit/s a peer | Bytes per useful byte |
|---|---|---|---|---|---|---|
| Mixes | 1% | 150 | 19% / 89% / 100% | 0.75 / 1.18 | 5.6 | 240 |
| Constant rate | 1% | 240 | 0.4% / 0.2% / 0.2% | 0.91 / 2.42 | 8.4 | 411 |
| Mixes | Peak | 150 | 4.9% / 38% / 99.9% | 0.82 / 1.75 | 19.7 | 10.7 |
| Constant rate | Peak | 240 | 0.1% / 0% / 0.1% | 0.89 / 2.98 | 39.3 | 22.6 |

The constant-rate runs overloaded the machine (emulator lag 49 ms at p99, against 7 ms), which inflates their latency;
[performance](../docs/performance.md) has runs without that. The mixes ran on TCP, without reply slots.

## Decision

Mixes halve the bandwidth at peak and are quicker when quiet, but at peak they hide hardly more than no defence: the control,
with no padding and no cover, scored 5.8% / 43% / 100%. A member's burst of pieces stands out on its own links, whatever the mixes in between do. Longer
delays were not tried, because a circuit has 6 of them and the median at peak is already above that of constant-rate links. Constant-rate links stay.
