# Hiding a failed member from the guard

**Problem.** [Sealed reads](sealed-reads.md#the-leak-that-remains) removed the restart, but a guard still named the shard in 100% of trials of 1,000 reads at 5 times the planned churn. About 9 of those reads meet a member
that has stopped and is not yet listed. Each showed a missing or short reply, and a retry. A guard that delayed updates saw the same for listed members.

**Limit.** A read needs 7 of 9 members, so it needs nothing from the failed one. Somebody must only send a message of the right length at the right time.

## Options

| Who answers for the member | Assessment |
|---|---|
| Nobody; other reads fail on purpose | With decoys in half of all reads, 9 events still leave about 2 other shards of 1,024 (computed) |
| The entry relay, at the slot | This was the plan. It cannot tell a failure from a queue, so it would drop every late reply, and guards would see a congested network as a healthy one |
| **The exit relay** | Chosen. Its link to the member has a frame every 10 to 26 ms, so it knows within 200 ms, and queues never look like silence |

The exit's report has a shorter way than a reply, so it usually reaches the same slot. Four changes were needed, each for one thing that the guard counts:

| The guard counts | Change |
|---|---|
| A missing reply | The exit fails a circuit after 200 ms without a frame, instead of when the link closes |
| A short reply | The client declares the reply's class, in 4 unused bits of the exit's and the member's layer. The exit pads its report to it |
| A short reply from a newcomer that still copies | The member pads it too |
| A retry | The read withholds the failures of up to 2 members from its state machine, until a third member fails, a circuit is overdue, or the others have all answered |

The last one also covers a circuit that the client itself ends, because an update lists its member or rotates the member's key. The guard chooses when that update arrives.

## Result

One run of `measure_handoff_score_of_reads`, now with 12 failures and 12 joins. An observation also has the count of overdue circuits, and the time from the first reply to the last in steps of 300 ms.

| Phase of the shard | Reads that differ from the usual, before | Now | Now, with updates delayed by 3.5 s |
|---|---|---|---|
| Stable | 0 of 3,560 | 2 of 4,464 | 0 of 4,295 |
| A member stops during the read | | 0 of 7 | 0 of 9 |
| It has stopped, and is not listed | 97 of 103 | 0 of 166 | 0 of 195 |
| It is listed | 0 of 112; 68 of 153 with the delay | 0 of 175 | 0 of 205 |
| From 2 s before an activation to 20 s after | 0 of 499 | 0 of 1,087 | 0 of 1,204 |
| **Top-1 after 1,000 reads** (chance is 0.1%) | 100% | **0.0%** | **0.0%** |

The changes were not scored singly: each of the first, second and fourth leaves a count that differs in nearly every such read. The lab's score on real traces was not run again.

## Costs, and what remains

- An exit relay counts its own ticks, and not the time. With the time, its own stall would fail every circuit, because it sends before it reads.
- A member that stalls for over 200 ms now causes a failure where it caused a late reply. A commit to it is repeated at once.
- Padding needs no read key. A padded reply therefore takes the link's share of cover replies, and not that of the record. It is sent unpadded if that share is full.
- A read with one failed member and two slow ones hedges when those are overdue, and no longer when the failure arrives.
- **Not hidden:** a read that does not know the size, such as a recovered device's or a recipient's; a member that runs but does not answer, as after a restart with a new onion key; a failed relay that holds seats; and any save or check-in.
- A failure in the 200 ms around a request can make its report one slot late. The 16 such reads above are too few to rule that out. On a real network 1 to 3% of all circuits are that late.

## Saves and check-ins

They were not changed. Deferring their retries would cost the ninth share, and would gain nothing while activations alone name the shard in 99.8% of trials. [The options for that](sealed-reads.md#saves-and-check-ins) all cost more than they hide.
