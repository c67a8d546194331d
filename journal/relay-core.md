# A core of relays instead of hash rings

## Problem

At `0c7fafb` every storage peer relayed, on 8 hash rings. At 4,000 peers and peak load 27% of reads were refused. A read crossed 45 machines, so it nearly always met a slow one: 3 starved machines
of 20 reproduced that on 320 peers, and no tuning brought read p99 under 4 s. Each volunteer also sent 45 Mbit/s.

## Limit

A read needs 5 links a round trip, 500 ms on the reference network, and 2 MiB at 50 Mbit/s adds 400 ms. It must depend on 9 members. It need not depend on any other volunteer.

## Options

From a queueing model with 3,500 storage peers, which has no loss, hedge or slow machine:

| Design | Read p50 / p99 (ms) | Bytes per useful byte | A volunteer (Mbit/s) | Verdict |
|---|---|---|---|---|
| Rings of all peers, 4 links | 615 / 1,198 | 24.7 | 38 | Replaced |
| 256 relays on rings, leaves by hash | 507 / 1,068 | 17.3 | 8 | The busiest link is offered 112% of its rate |
| Polarity graph, leaves by hash | 505 / 1,061 | 17.3 | 8 | 94% |
| Polarity graph, balanced leaves | 505 / 1,056 | 17.3 | 8 | 84%. Chosen |
| Full meshes, one link fewer | 414 / 968 | 15.3 | 8 | One entry relay helps an observer 8 times more |

[Privacy](relay-core-privacy.md) has its own entry.

## Its own gain

`reference.json` on 64 healthy peers, 40 s, on one idle 32-core machine, three alternating runs each. Both commits have the new link loop and admission. The core has 13 relays and 43 leaves.

| | Rings (`1d56477`) | Core (`e4c9583`) |
|---|---|---|
| Read p50 (ms) | 612 to 618 | 633 to 643 |
| Read p99 | 1,358 to 1,435 | **1,689 to 1,705** |
| Save p50 / p99 | 1,464 to 1,519 / 3,716 to 3,934 | **1,976 to 2,012 / 4,667 to 4,937** |
| A volunteer sends (Mbit/s) | 35 | 11 to 15 |
| A relay sends | | 129 to 168 |
| Bytes per useful byte, repair aside | 18.6 to 18.8 | **20.3 to 25.4** |
| Peer CPU time an operation (ms) | 57 to 62 | 53 to 55 |
| Level (cells a second) | 200 | 200, then 300 or 400 |

So on a small healthy network the core is slower, and only volunteers' traffic gains. Rings had 3 links there too, so no hop is saved, and 25 ms are the slot's margin. The tail is probably large records on
4 leaf links instead of 16; that was not isolated. The model's 73% use of the core did not hold either: guards raise the level above 60%, and that raises the leaves' rate with it. The core's
share should follow the guards' target, or have a level of its own.

The intended gain is with slow machines. On 320 peers with 3 of 20 machines starved, one run read in 834 / 1,633 ms with no refusal, against a median of 6,297 ms and 7.4% refused at `0c7fafb`. That run has the new link loop and admission too, and its 2 cores no longer starved the peers, so it does not isolate the core's gain.

Concentration also has a cost in robustness. In another run the level doubled, one machine with 2 relays overflowed its packet queue, and after a second machine was cut off the whole network collapsed.

## One slow relay set every reply slot

Each of 31 relays is on 9% of circuits, and the first slot followed the 97th percentile. On 320 peers, a machine with 2 relays lost 35 to 40% of its CPU time for 20 s, and the mean wait for a slot rose to 408 ms with an unchanged median round trip.
The slot is now also bounded by the 80th percentile plus 2.5 times its distance from the median. A fixed distance was rejected, because unequal link delays would then miss the slot and show distant members. Circuits through a slow relay
now miss it, as they always did among 307 relays. The simulated observer scores 0.25% with it, and 0.5% without. Only a unit test measures the gain so far.

## Decisions

- **Positions and exits are stored in the directory.** Rendezvous hashing needs no table, but gives 42 ± 6 leaves a relay. Choosing the least loaded position depends on history, so it must be certified. It costs a client one row a leaf.
- **A complete graph up to 13 relays,** not the polarity graph of order 3. Relays hold seats there, and in a polarity graph an entry relay has no path of 3 links to its own neighbours: a third of such members.
- **Rates.** The level is a leaf's rate towards a relay. The model tuned the other direction to 75% of it, and the core to about 40% of what the leaves could carry: thin links need headroom for one record's pieces
  (28% use), and shared ones do not (73%). The first plan was 50% and 75%, which would have sent two thirds more on the core and delayed saves. The core has 45%.
- **A floor of 16 times the level for a relay's core links.** Without it, cover circuits would fill about 70% of the links of 13 relays (computed). Whole cells round that up to 24 at the lowest level, so the smallest networks idle at 11.5 Mbit/s instead of 7.7.
- **Volunteers relay if designated machines are missing.** Refusing would stop an upgraded network and its pending releases. They are chosen by hash, so a hostile share gains nothing by staying online.
  The first design made such a volunteer leave if its caps were too low, as on the rings. Each departure would have drafted the next capped volunteer. A peer therefore states that its caps are too low, which can only lose it a position.
- **The core is reserved before guards.** One peer in eight is a guard, which would otherwise absorb every designated machine, and the core would never grow.
- **A genesis epoch can select the relays.** Otherwise a generated network of 4,000 would start with about 35,000 handoffs (computed), as its relays gave up their seats.
- **A hedge takes another exit without any new state:** a circuit prefers the exit with the fewest of the client's unanswered circuits to that member.
- **Reports of dead relays are preferences, not filters.** A leaf has 4 exits, so a filter could leave no path for 30 s.
- **No connected standbys yet.** A standby cannot know which position it will inherit, and dialling takes 2 round trips, against 6 s of detection. Seatless standbys would save a planned handoff for each replacement.

## Failure detection

One report starts the authorities' probe of a leaf. The first version dropped that investigation when the leaf stopped being one. A test that cut off a fifth of 96 peers found the case: a dead leaf inherited
a dead relay's position, and was detected after 13 s instead of 7. An investigation now continues whatever its peer becomes.

A relay was slow below half of its frames. The slow machines of the 4,000-peer run sent 30 to 50% fewer, so the limit is now three quarters, and over half of its linked relays must agree. That change was not measured on slow machines. [Slow and failed relays](slow-and-failed-relays.md) continues this.
