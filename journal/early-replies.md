# Early replies

## Problem

On 320 real peers, a typical read of 1,005 ms waited 237 ms for its [reply slot](reply-slots.md), and 158 ms more from its first reply to its seventh. The limit of both is 0.
To shorten that wait, the first slot had been made to ignore up to a fifth of the circuits. Its privacy had been scored only with equal links and machines.

## Method

`tiwa-lab adversary --peers 4000 --simulate --records 200 --only "round trips"`, with `workloads/reference.json` and core links 45% full. The simulator gained slow machines and unequal delays for this:

| Network | Set-up |
|---|---|
| Equal | The reference network |
| Stalls | 15% of the machines, relays included, are suspended 35% of the time, in slices of 55 ms |
| Uneven | Stalls, and 10% of the leaves are 100 ms further away |
| Distances | `--unequal-delays`: round trips from 0 to 217 ms, with a mean of 80 |

## The slots leaked already

**With stalls, an observer of all links named 74% of the shards after 100 reads.** A stalled machine's frames are visibly late, and so are the replies that miss the slot because of it.
The guess had been that slow machines add noise.

## Options without an early reply

These were applied to the simulated circuits in a script. `d` is the distance between the true shard's score and another's after 100 reads, in standard deviations; about 2.2 gives a top-1 of 2%. It is a
rough proxy: it overstates the leak of lasting differences, and understates that of rare events. Each cell has the median time from the entry relay until the seventh reply (ms), and `d`.

| Reply time | Equal | Stalls | Uneven | Distances |
|---|---|---|---|---|
| At once | 328; 8.3 | 348; 13 | 400; 16 | 372; 21 |
| The slots as they were | 381; 0.6 | 445; 4.9 | 598; 3.0 | 532; 2.2 |
| First slot at the 80th percentile | 370; 4.0 | 440; 6.5 | 463; 8.9 | 428; 6.0 |
| First slot from the spread of the quicker half | 356; 1.8 | 409; 6.5 | 483; 8.8 | 511; 3.4 |
| That slot, and an exponential delay of 15 ms instead of later slots | 376; 0.4 | 409; 6.9 | 458; 10 | 527; 0.8 |
| The same with 50 ms | 428; 0.2 | 462; 3.7 | 502; 5.9 | 570; 0.1 |
| Only an exponential delay of 60 ms | 417; 2.7 | 444; 4.8 | 472; 7.5 | 445; 7.7 |
| First slot at the 99th percentile | 381; 0.6 | 581; 2.2 | 637; 2.2 | 534; 2.1 |

Every option that is quicker leaks more, because one message both delivers the reply and shows when it was complete.

## Two messages

The entry relay sends the reply twice. The first copy has a fixed time and length, and is a dummy if the reply is not complete; the guard cannot tell. The second leaves in its slot, as before. A read needs 7 of 9, so
the first can be early, and the slot can be late.

- **Dropping a late reply** and sending only the dummy was the first idea. A read then repeats the circuit, so the early time must be the 95th percentile, which is as late as the slot was.
- **Fetching a late reply on demand** would save the second copy. It hides failures from the guard, whose hedges depend on seeing them. It was not built.
- **What it shows** is whether 7 replies were early, if the client's next step is visible. The observer is told that. Its `d` with stalls was 2.9, 2.2, 1.6 and 0.8 for the 75th, 85th, 90th and 95th percentile, with 359, 373, 395 and 431 ms. The 90th was chosen.
- **The pieces of a write get none.** Each member's commit follows its own reply, which would show the number of dummies.

## Result

Scored by the lab, with 200 trials each, so a top-1 of 0 means under 1.9%. Times are medians, until the seventh reply of a record of one stripe, and until seven ninths of a larger record's replies.

| Design | Network | One stripe, p50 / p99 (ms) | Larger (ms) | Top-1 (%) | True positives at 1% |
|---|---|---|---|---|---|
| Before | Equal | 379 / 430 | 430 | 0 | 2.5 |
| | Stalls | 432 / 637 | 483 | **74** | 98 |
| | Uneven | 587 / 702 | 638 | 0.5 | 23 |
| | Distances | 526 / 579 | 579 | 0 | 19 |
| Early replies alone | Stalls | 393 / 540 | 483 | 30 | 85 |
| And slots 30 ms apart for long replies | Stalls | 393 / 540 | 483 | 32 | 89 |
| **And a first slot that ignores only 3%** | Equal | 338 / 413 | 430 | 0 | 0 |
| | Stalls | 393 / 629 | 589 | 2.0 | 17 |
| | Uneven | 448 / 680 | 637 | 0 | 12 |
| | Distances | 429 / 622 | 578 | 0 | 5.5 |

- A typical read gains 40 to 140 ms, and the leak with stalls falls from 74% to 2%. A read of 2 or 3 stripes loses about 100 ms while machines stall.
- The closer slots cut the 95th percentile of larger reads from 612 to 561 ms while the first slot was early, and by 4 ms with the final one. They matter only when queues outlast that slot.
- The cost is traffic on the unpadded links: by calculation 38% more reply messages, 16% more bytes to clients, and twice the download of a small read.
- On a thin link with a short round trip, the dummies of 333 circuits delayed every reply by 7 s, and the client left its guard. A client with 36 open circuits now asks for none.
- A first slot that ignores only 3% also forgets slowly. After a rise of the link rate, the median read on 28 peers in virtual time took 750 ms instead of 585. The samples are now dropped at a rise, and the early slot follows the last 256, which gave 530.
- The analysis now counts from each entry relay's own median, since each has its own slots. That did not weaken it: on the same traces of equal machines, the earlier analysis gave 3% true positives before and 1% after.
  It had given 7% with one common schedule and the earlier cell format.
- A guard that withholds the second copies learns whether 7 were early, as the observer is assumed to.

## On real machines

On 400 peers, the first version waited 50 to 90 ms for its slots, and a small read took 65 ms from its first reply to its seventh. On 1,600 peers the version with the later first slot waited 180 to 290 ms, and took 240.
The machines differed, so that is no controlled comparison. About 2% of the paths took 3 to 4 s there, which put many first slots at their limit of 850 ms. The later slot therefore has a real price, which larger records pay.

The spread of the early replies suggested that one congested neighbour had raised some entry relays' 90th percentile. The early slot is now at most 35% after the median; its gain by itself is unmeasured.
With that and the shorter window, the four simulated networks scored a top-1 of 0, 3.0, 0 and 0%, and 0, 20, 13 and 5% true positives. **With stalls the limit of 2 points above chance is missed,** within the noise of 200 trials.

The simulator still gives all of a peer's links one phase, and leaf links the level's tick.
