# The directory at 4,000 peers

## Problem

In the [second full-size run](relay-core-at-4000-peers.md#the-second-run) the log fell from 2.3 epochs a second to under 0.1, and never recovered. The hosts' raw results narrowed the cause:

| From second | 20 | 80 | 120 | 160 | 220 |
|---|---|---|---|---|---|
| Epochs a second | 2.1 | 1.2 | 0.4 | 0.2 | 0.07 |
| Activations in each | 24 | 83 | 228 | 221 | 182 |

- **The slow epochs were full,** while an authority's process, which was also a guard, used 40 to 55% of a core. The first guess, that validation was the limit, was wrong.
- An authority's open files rose from 700 to 3,600 as the epochs slowed, so its connections were partly an effect.
- Until second 260, the running peers that were marked silent or removed were nearly all on 4 starved machines and one that started late. They really answered nobody for seconds. One of them was marked 6 times.

## Roofline

A departure or a join moves 190 seats, so 400 of each an hour are 42 activations a second. Repairs start at up to 150 a second. An activation has 530 bytes and 7 signatures, and its rows have 73 bytes.

| The least that one epoch needs | An authority | A guard or a leaf |
|---|---|---|
| Time | 4 one-way delays: readings, proposal, prevotes, precommits. That is 0.18 s, or 4 to 8 s behind queues of a second | 2 more delays |
| CPU time | 1.4 ms for 39 signatures, and 0.25 ms an activation | 0.32 ms for 9 signatures |
| Bytes received | 4 kB, and 530 an activation | 800, and 73 an activation |
| Packets, with acknowledgements | 150, and 2 an activation | 2 |
| Syncs | 3: each vote, and the epoch | 1 |

| The whole network | Epochs a second | Least packets a second | Before | After | An authority's CPU time: least / after |
|---|---|---|---|---|---|
| Idle | 0.3 | 2,700 | 57,500 | 8,700 | 0.04 / 0.3% |
| 400 departures and joins an hour | 2.8 | 26,000 | 250,500, at 1.7 epochs a second | 40,600 | 1.4 / 6.5% |
| A machine lost: 3,500 activations in 40 s | 4.0 | 38,000 | 150,900, at 0.55 | 56,100 | 2.7 / 14% |

The measured columns are from the simulation below, and its CPU times from a busy machine. With nothing shared, the shortest of 15 runs of the real code took:

| A block of | Its bytes; the update's | First validation; each later one | Derivation | A follower |
|---|---|---|---|---|
| Nothing | 1; 798 | 0 | 3.5 ms | 0.37 ms |
| 40 activations | 21,189; 3,734 | 14 ms; 0.7 ms | 5.4 ms | 0.78 ms |
| 700 activations | 370,819; 52,234 | 172 ms; 17 ms | 35 ms | 9.9 ms |

A change of the peers adds 0.05 ms at a guard or a leaf, and 1.4 ms at a relay. Three costs do grow with the size, and were left: a derivation scans all peers, each epoch validates the whole pool again (100 ms for 4,096, computed), and a follower hashes
each table's 2,048 chunks. None comes near the 4 delays. A profile of the whole simulation had no function above 8%.

## Method

`directory/node/simulation` runs 4,000 real nodes with 65,536 shards in virtual time, on 250 machines, with real signatures and placement. Its models are:

- **Links:** TLS handshakes, heartbeats, idle timeouts and in-order delivery at 40 kB a round trip. Each machine has 5,000 spare packets a second in one queue.
- **Saturation:** one machine in 8, and those of 7 authorities, have a further queue that wanders between a quarter of its limit and the limit. Five machines stall for 1 to 9 s at a time, and lose links.
- **Handoffs:** the real pacing rates, and 1.5 to 3 s plus the round trip to the seventh member. They send no packets, and there are no writes or audits.

```sh
cargo test --release -p tiwa-protocol --lib -- --ignored --nocapture simulation
```

It is harsher than the run was: the earlier code collapses sooner in it. CPU time and syncs take no virtual time. Each figure is of one seed, and two variants draw different stalls once their epochs differ.
**No run of real processes at this size has confirmed any of it.**

## Causes

1. **A block that missed its timeouts was sent again every 400 ms,** with up to 52 votes, on the links whose queues had made it late. The timeouts began again at 1 s in every epoch.
2. **230 activations an epoch are too few** once an epoch takes seconds, which its 4 delays then force.
3. **Every retry chose two new authorities,** which each sent the entry to 12 others, on the links that consensus uses. Every report of a missing seal opened 13 connections.
4. **An epoch took 64,000 messages on 47,000 connections** (computed), and a seventh of the leaves got none of them. After 4 s without an epoch, every peer opened a connection to a random one.
5. **A partition needed 800 verdicts of 650 bytes,** at 32 leaves a second, and then moved the seats of 30% of the shards.

## Results

[The manual](../docs/directory.md#large-networks) has the new rules. Each cell is before → after. Churn continues in all periods.

| Period | Epochs a second | Handoffs | Unfinished at the end | Inclusion p99 (s) | Longest detection (s) | An authority's connections |
|---|---|---|---|---|---|---|
| Churn, 40 s | 1.7 → 2.8 | 1,287 → 1,434 | 190 → 40 | 1.5 → 0.5 | 7.2 → 6.7 | 468 → 321 |
| Then a machine lost, 40 s | 0.55 → 4.0 | 1,556 → 3,510 | 1,877 → 150 | 21 → 0.5 | 18 → 6.8 | 1,174 → 322 |
| Queues of up to 1 s, 40 s | 0.07 → 0.20 | 0 → 2,006 | 8,918 → 647 | None → 9.7 | 21 → 20 | 954 → 454 |
| Then a machine lost, 40 s | 0.03 → 0.23 | 6 → 2,857 | 2,127 → 2,683 | 21 → 14 | 27 → 20 | 1,406 → 492 |
| Then queues of up to 2.5 s, 60 s | 0 → 0.10 | 0 → 3,866 | 2,127 → 1,362 | None → 29 | None → 28 | 1,909 → 494 |
| Then no queues, 40 s | 0.03 → 4.0 | 157 → 3,471 | 6,370 → 125 | 29 → 21 | 109 → 20 | 2,028 → 438 |
| A fifth cut off, 60 s, with queues of up to 0.2 s | 0.10 → 0.42 | 14 → 275 | 14,675 → 0 | 21 → 2.9 | 39 → 8.8 | 1,010 → 398 |
| The minute after that | 0 → 1.0 | 0 → 2,499 | 14,675 → 83 | None → 2.6 | None → 8.1 | 2,026 → 382 |

The earlier code's backlog looks small where it had listed no departure. The new code removed no running peer in any period. It listed the 798 cut-off peers within 15 s and replaced their 62 relays once.
Within 15 s of the healing only 6 peers were silent, about as many as had departed meanwhile, and it replaced no relay then. The handoffs of that minute are about those of two minutes' departures and joins.

Behind queues of a second, an epoch still takes 5 s and a departure is listed after 15 s instead of 7. Only fewer delays, or authorities on machines of their own, would change that.

### Each change by itself

Each row turns one change off. These are the first 40 s with queues of up to 1 s.

| Without | Handoffs | Unfinished | An authority's connections | Packets a second | Also |
|---|---|---|---|---|---|
| Nothing | 2,028 | 454 | 430 | 28,800 | |
| Names in proposals | 24 | 1,900 | 430 | 25,100 | No epoch in the next 40 s |
| Blocks of 700 | 712 | 1,701 | 430 | 27,200 | 5,964 unfinished 40 s later, against 2,114 |
| Timeouts that follow the round trip | 775 | 1,313 | 425 | 28,100 | 0.12 epochs a second, against 0.20. In the next 40 s it was no worse |
| The tree for epochs | 1,490 | 915 | 427 | 92,800 | 755 handshakes a second, against 145 |
| Activations through parents | 1,928 | 878 | 837 | 33,000 | |
| Retries only after epochs with room | 2,027 | 474 | 484 | 31,600 | |
| The delay of seal reports | 1,310 | 2,029 | 512 | 28,700 | It drew 34 silences, against 26, so only its connections compare |
| Removal after 5 slow epochs | 2,028 | 462 | 430 | 28,500 | 7 running peers removed in 80 s, against 0 |
| The penalty after a silence | 2,026 | 463 | 430 | 29,100 | Nothing here, where joins wait behind repairs. On 320 peers, 3 stalls of 10 s caused 3 silences instead of 1 |

| Without, in the partition | Listed after 15 s | Handoffs in 60 s | Unfinished | An authority's connections |
|---|---|---|---|---|
| Nothing | 798 | 291 | 0 | 398 |
| One list of silent peers | 202 | 215 | 0 | 474 |
| Reports from relays only, to all authorities | 486 | 311 | 0 | 902 |
| Keeping two seats in a mass silence | 798 | 7,077 | 12,608 | 398 |

Returning relays at first found seated machines in their places as standbys, and both kinds then moved seats: 1,961 handoffs were unfinished a minute after the healing, against 83 once seatless ones went first.

### What failed

- **Adaptive timeouts and names alone changed almost nothing:** 14 handoffs in 80 s, against 6. The relayed entries and the verdicts filled the same links. With the tree and the parents too, but with contacts that relayed and blocks of 230, there were none in the first 40 s.
- **A longer probe for a leaf that only one relay reports** was dropped on paper. A starved machine loses all 4 links.
- **Signed seal reports through relays** were dropped on paper. A relay could delay a withdrawal, and so help to remove an honest member.

## Costs

| Change | Cost |
|---|---|
| The tree | A leaf whose first exit withholds epochs gets them up to 1.8 s late, and with its second too after 4 s. With all 4 it asks random peers after 12 s, instead of 4. With a third of the relays and 4 authorities withholding, a test bounds the lag at 6 s for 95% and 30 s for all |
| Parents | A relay learns which shards its leaf coordinates, which the log never showed. It can delay an activation by up to 6 s, or 23 s during a backlog |
| Two seats kept | A shard runs on exactly 7 members for up to 110 s. Losing 3 more in that time has a probability of 10^-6 (computed). Those with 3 or 4 silent members already waited |
| The penalty | A peer that departs during it is listed 9 s later |
| Seal reports | A member that withholds its seal is removed 6 s later |
| Removal | While epochs take 4 s or more, a shard with 3 silent members waits 20 s of log time instead of 8 |

## Writes that a partition leaves behind

This is computed, for 2,000 writes a second, and is not in the simulation. After a minute, about 17,000 shards have a write that two returned members missed, and as many one that a single member missed.
The first kind counted as repairs, so they would start at 150 a second for 2 minutes. Over half of the second kind would then reach the limit of 5 minutes, and start together.

Both now start at 35 to 39 a second, and take 15 minutes. A departure still repairs its shards at once. The cost is that those records have 8 shares for that long, and so has a whole shard whose member lacks all its shares.
The first kind keeps its limit of 5 minutes, at which the last 5,000 start together: two faulty members leave such a write with 5 honest holders, and could inflate the backlog.

## A partition on 320 real peers

One run on 20 machines had the changes above. A machine was lost at second 75, a fifth of the peers were cut off from 154 to 214, and the lost peers' deferred removal came at 190. The log kept making epochs, listed the cut-off peers within 11 s
and all as resumed within 6 s of the healing, and removed none of them. **The network still collapsed for 50 s after the healing.** Only 28 of about 2,300 due repairs ended before it, and then 3,200 handoffs ran at 65 a second, with about 3,000 packets each.

| Cause | Evidence | Change |
|---|---|---|
| A shard with 1 removed and 2 silent members was sealed, although 6 seals could not suffice. Those attempts go first, and held the coordinators' slots | About 500 shards stayed sealed for 20 to 40 s. The rest is from reading the code | It waits, like one with 3 silent members |
| The start times of the other repairs passed meanwhile, and a returning member reset them | The code | A shard that becomes less urgent keeps its start time |
| The least rate, 40 a second, gave each peer 3 times the handoffs of a network of 4,000 | Computed | Beyond two departures' repairs, shards with 8 members start at one a second for every 18 peers: 14 a second here |
| With 245 peers that hold seats, the slower rate for missed writes was off | The code | It applies from 160 |

The simulation has no slots and no handoff packets, so it could show none of these. **No run has measured the changes.** They cost time: after 16 of 245 peers are removed, the last shard with 8 members waits 2 minutes instead of 50 s, or 4 under congestion.

## The release storm

This is computed, for 9,000 firings in a minute among 3,100 leaves. The storm submits no entry, apart from the handoffs of stalled rounds. It loads the directory only through the machines' queues.

Each firing opens 36 connections among its members, and up to 81 to its feed's members: about 13,000 handshakes a second, and 1,900 connections at each of the 144 members of the root feeds. The run's busiest storage peer had 2,900 open files.
Such a connection took about 40 packets, of which 22 were heartbeats until it closed. With over 600 peers, handoff links now send one every 10 s instead of 4. That saves about 14 packets a connection, or 1,400 a second on each machine, and was not measured.

## Growth of the core

This needed no change. In virtual time, 227 whole peers with 20 ms ticks serve reads while one join takes the core from 13 to 31 relays, which also starts the tree.

```sh
cargo test --workspace --test virtual_time -- --ignored --nocapture relay_growth
```

| Reads a second | p99 of the answered reads before (s) | In the 10 s from the join | Refused before; from the join |
|---|---|---|---|
| 100, of up to 48 KiB: the test, two runs | 0.77, 0.79 | 1.04, 0.88 | None |
| 450, of up to 48 KiB | 1.8 | Up to 2.0 in each period | 7%; 9% |
| 130, of up to 768 KiB | 1.5 | Up to 2.3 | 4%; 5% |

The test was first written with the last load, which is 30% of the links' capacity, and failed on the refusals before the join. They are probably those of single guards' windows, which this load generator does not retry.
So the 3 s are shown without refusals only at a light load, and only for the first size.

## Still open

- A peer that departs during a mass silence keeps its seats for 110 s, also after the others have returned.
- Every relay still keeps a connection to every authority. Ten times the peers need another level in the tree.
