# Seal demands and overload

## Problem

Under CPU overload, unanswered seal demands [removed 23 honest peers](failure-detection.md). Four liars could also send receipts for each other's seals, and keep a shard sealed.

## Causes, found by reading

- A waiting client request ended a batch of peer messages after one message, and each iteration syncs up to twice. On a slow disk the storage thread therefore handled a few peer messages a second. Demands, seals and the authorities' receipts all waited there.
- A coordinator's report ended only if its running attempt got the seal. Otherwise the demand repeated every 2 s, at about 180 messages each time.
- A release round that the overload delayed for 30 s started a handoff.
- Shards with 3 silent members were sealed although no manifest was possible. Their attempts held the coordinators' only seal slot, ahead of shards that could finish.
- After a change of seats, all 9 coordinators started at once.

## Options

| Option | Assessment |
|---|---|
| Four receipts instead of 3 | Four liars and one overloaded member remove an honest one. |
| A fourth direct channel for seals and receipts | A third more connections, and the liars remain. |
| Remove only while 5 members state that they lack the seal | Chosen. Silence then accuses nobody. A member reports only while its queue is empty, and the report expires in 2 s. |

Members keep demanded seals and fetch them from each other, so one honest recipient is enough. Only a demanded seal ends a shared report, or 4 liars could each deal to a different coordinator. The limit on suspensions rose from 3 to 4, since 5 seals need all 4 liars removed.

A model review found that an outgoing member sent its seal only once, and was not asked again. It now is.

## Simulator

Each planted fault failed 3 of 3 seeds: no backlog signal (`overloaded-members`), only coordinators report (`colluding-dealers`), sealing with 3 silent members (`quorum-outage`), and both stall timeouts (`delayed-rounds`).

A sweep of 17,270 runs failed 96, all in two new scenarios whose expectations were wrong. `colluding-dealers` required 4 removals, but after 3 the last liar's one dealing completes the handoff; it now requires 4 of liars that never seal, and 3 of those that deal once. `isolated-signers` expected no accusation, but its first half leaves correct ones of the liars; the halves are now swapped.

## Real processes

Two runs of `release-storm-faults.json` had 64 peers of the development build, and 24 to 32 simulators, on 32 cores. They had the new demands, but not the changes to batches and rounds. In the second, one departure made 156 shards due, and as many were due 20 s later, when 98% of their members were backlogged. Both ended during the partition because the lab ran out of open files, so neither shows a result.

In both, epochs stopped for about a minute. The cause was not isolated: up to 61 threads were blocked on the shared disk, and the emulator was starved too.

A third run had those changes too, and 48 peers, so it is not an equal comparison. Twenty-four simulators ran beside its 240 s, with about 120 runnable threads.

| Measure | Result |
|---|---|
| Peers removed | Only the one that departed |
| Violations, lost records | 0, 0 |
| Releases | 6,842 of 6,842 fired, at most 373 s late |
| Reads refused | 31% |
| Fewest live shares | 2, with a fifth of the peers cut off and others killed |
| The departure's 180 due shards | 18 were left after 20 s |
| The partition's 600 to 660 due shards | No net progress while the simulators ran. One was left 114 s after they ended, 204 s after the partition |

Overload no longer removed a peer, but recovery is still slow. Storage threads were saturated, about 80% of members were backlogged, and sealed shards rose to 244. A probable cause is that an attempt older than 8 s frees its slot, so coordinators keep starting more. Peers sent 18 GB for handoffs and repair. The lab also reported that the cluster had not settled 180 s after the timed part, although no shard was due; that was not examined.
