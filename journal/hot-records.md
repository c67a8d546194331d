# Sharing a member's links among records

## Problem

A leaf has 4 thin links. Their queues served the shortest message first and then the oldest, so a busy record's pieces were ahead of every other large read. A record's own limit, 2 MiB/s,
was twice what a leaf sends at peak. Beyond the links' rate, relays refused single circuits, and each read retried for seconds. In `hot-read`, read p99 was 6.6 s.

The limit: a leaf sends 4 times the link rate. Another record should wait for one piece, 14 cells, and a refusal should take one round trip.

## Options

| Option | Outcome |
|---|---|
| Order the link's queue by record | Rejected: relays' queues are the same type, and know no record |
| **A queue in front of it, in which records take turns** | Chosen. It wastes no capacity. |
| That queue also refuses, with hysteresis | **Failed,** see below |
| Members refuse in the same part of each second | Rejected: a relay has no common clock, and a large read spans 300 ms |
| **Each read has a random number, and members accept the lowest** | Chosen |
| The guard marks a heavy client's circuits, so that exit relays can share a link among clients | Rejected: a guard could mark one user for a colluding member |

## Members must refuse the same reads

A read needs 7 of 9 members. If each refuses half of the requests independently, 9% of the reads get 7 (computed), and the others waste what they got. The guess was that hysteresis would keep the members
in phase, since all see the same arrivals. It did not: each link gets a random quarter of them.

Virtual time, 40 peers at a fixed 60 cells a second, 7 leaves among the members. A record of 40 KiB gets 50 reads a second, twice what a leaf carries. Other records of that shard, of 4 to 192 KiB, get 3 a second. One run a row.

| Members refuse by | Its reads served (a second) | Their p50 (s) | Median refusal (s) | Other records' p99 (s) |
|---|---|---|---|---|
| Each link's queue, with hysteresis | 8 | 5.1 | 2.1 | 4.9 |
| The read's number, at 70% of the links | 16 | 2.3 | 2.0 | 2.8 |
| The number, at 55% | 16 | 1.4 | 2.0 | 2.3 |
| Also the client ends once 3 members have refused and served nothing, instead of 5 | 13.5 | 1.2 | 1.05 | 2.0 |

The other records are only 21 reads, so their p99 is the slowest one. At 70%, refusals, cover and the other records filled the remainder, so the first burst's queue never drained.
A record of 768 KiB, at 4.5 reads a second, had 0.7 served, refusals within 1.14 s, and other records at 1.1 s.

Two faults of the first version:

- The limit refused 2 of 864 reads in the 0.8 s before the link rate followed a surge, and probably one in a general overload. A new debt may now be twice as large, and the burst grows with a member's links.
- A busy record's next piece has an older circuit, so it overtook the end of another record's piece in the link's queue, again and again. A unit test showed it; at first its time limit was wrongly suspected.

The number also lets a member finish what it has started: an accepted read's second round trip, retries and hedges are never refused by the rate. A reader can choose a low number, which takes capacity only from the same record's readers.

## Each part by itself

The same test, with temporary switches:

| Members have | Its reads served (a second); their p50 (s) | Other records' p99 (s) |
|---|---|---|
| Neither | All 50, from a growing backlog; 7.5 | 10.2 |
| Only the turns on each link | 2.9; 4.4 | 1.8 |
| Also the rate, by the read's number | 13.4; 1.2 | 1.7 |

On 64 real peers, one client's 96 reads a second of a large record took all its 64 operation permits. They waited 31 s at the median, and check-in p99 was 10.6 s. Reads beyond 16 now share the result of one that started
after their calls. Read p99 was then 11.6 s and check-in p99 0.7 s, but on an idle machine and with a release build, so the gain is not isolated.

A model's review found that the first version let whoever holds the read key block a release's collection, by repeating one accepted number. Recipients now have their own rate, and 5% of new reads are always accepted.

## Queued saves

A member signs a receipt only if every higher version names this one as the one that it replaces, so a client has one save staging and one committing. A queueing model gave save p99 for deeper pipelines,
at Zipf exponent 0.9, with round trips of 0.6 s and 50 Mbit/s, for 180 s. It is one seed, and was not built.

| Saves in each phase at once | 1 | 2 | 8 | 32 |
|---|---|---|---|---|
| 64 peers: the busiest record gets 1.5 a second | 4.9 s | 1.8 s | 1.7 s | 1.7 s |
| 4,000 peers: 32 a second | 1,480 s | 932 s | 241 s | 32 s |

At full size that record's saves exceed its client's link, so no depth reaches 2.5 s. A depth of 2 would on 64 peers. It needs receipts for any ancestor of a held version, also of a committed one, and a way to stage
the successors again when one is preempted. That changes the rule that prevents lost updates, so the model checker needs a third version first.

## What remains

In `hot-read` other records still have p99 3.5 s. The link rate stays at its lowest, because one connection counts for little, and a read of 2 MiB needs 1.7 s there for its pieces alone (computed).

A flood towards a member cannot be shared by client, because no hop knows both. A limit for each address at the guard would have to be below a leaf's 750 cells a second, or 7 Mbit/s, and an attacker can use every guard.
