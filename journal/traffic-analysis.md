# Measuring traffic analysis

Anonymity had no figures. A model that had not written the overlay wrote the analyses. Figures are measured unless they say otherwise.

## Enough trials

Within 2 points of chance needs about 400 trials. At 100 operations each, that is 9 hours of a quiet 64-peer cluster.

| Option | Assessment |
|---|---|
| Add probe reads | The load is no longer 1% of peak, which flatters scores 3 to 5 |
| Point the workload at few records | 8 trials a run |
| Add up the scores of operations on different records (chosen for real traces) | A few thousand operations bound the mean gain of one. Decoys change between operations, which favours the adversary |
| Simulate (chosen for 4,000 peers) | 400 independent trials, of a model |

The bootstrap misses events that the trace lacks, so its intervals are too narrow for rare ones such as a restart in a quiet run.
Real relay state machines at 4,000 peers would take about 30 core-seconds a simulated second (estimate), so frames and queues are modelled.

## Controls

A released peer must have no switch for a defence, so each control is derived from the trace. Controls and comparisons found four faults in the analyses:

| Fault | Control before | After |
|---|---|---|
| The volume filter learned traffic that follows an operation at all peers, not the members' excess | 3% | 90% (16 peers, peak) |
| The first relay's control kept a relay that the control's guard had no path to | 37% | 100% (4,000) |
| The simulator had no cover circuits, from which a guard learns members' round trips, and the control shifted the medians that it was measured from | 0% | 96% (4,000, peak) |
| A sum of all of score 1's analyses was dominated by the noise of those without a signal | It scored 1.8% where one part scored 30% | Removed |

Three more controls failed later.

| Control | Change | Top-1 after 100 operations |
|---|---|---|
| Volume, 16 peers at peak | None | 3% |
| | A moving baseline, and features relative to the peers that are present; not measured apart | 100%; 89% on an overloaded machine |
| Round trips, 16 quiet peers | None | 16% (128 operations) |
| | Predict a message's last cell, and the repeat of a lost one | 39% (48 operations) |
| | Use exact times instead of ticks; dropped, as peers read their input once a tick | 43% |
| | Fit how long before a tick a cell must arrive. It is over 3 ms, and 0.3 was assumed | 46%; 80% at peak |
| | The same, with three more traces from an overloaded machine | 8% (231 operations) |
| Guard, 4,000 quiet peers | None | 12% |
| | Group members by their median round trip | 58% in 100 trials, before the simulator repeated cells |
| | A table for each length and group, learned from cover circuits too | 17% |
| | One table of round trips minus the group, from cover circuits too, or only from operations | 1%, 19% |
| | A moving median as the baseline, since the first slot drifts, and simulated replies scheduled in order of time; not measured apart | 71% in 100 trials |

The guess that the round-trip control only lacked data was at best incomplete: it also needs an emulator that lags by under a tick. With 48 operations its interval is 0 to 100%.

## What the analyses found

| Leak | Top-1 accuracy | Change |
|---|---|---|
| Round trips | 30% after 100 operations on 64 peers | [Reply slots](reply-slots.md) |
| A member names the guard from its last relays | 93% after 100 on 4,000 | [Four links](reply-slots.md): 6 to 7% |
| An operation omits a dead member, or restarts | 25% after 100 on 64 peers with a departure in 60 s; 0.8% with one in 240 s, on later code | [Below](#departures-and-handoffs) |
| `ls` read all records at once | 65% after one at peak | Random delays of up to 1 s: 23%, and 98% after 10 |
| `check-in` drew its random delay only after reading every release | 99% after one at peak | The delay comes first: 84%, and 100% after 10 |
| The times of `store.sqlite-wal` and `last-commit` dated the last write | | The peer sets them every 100 ms. Restoring old times would still leave the change time |
| Both ends of a circuit | 76% after one at peak, 98% when quiet | None. Hiding it needs delays of minutes, or clients that send at a constant rate |

The check-in's delay was believed to work, and did nothing.

## Departures and handoffs

The handoff analysis named the shard in 18% of trials on 16 peers at peak. The guess was that omitted members caused that, so 1 read in 8 omitted a working member too.
The guess was wrong, and so was the 18%: traces held only answered circuits, and the analysis looked only at activations within 0.4 s of a restart.

A guard updated only clients with open circuits. An idle client therefore sent its first batch to the old configuration, got the update 80 ms later, and restarted exactly if its own shard had changed.

Top-1 accuracy after 100 operations, in percent; chance is 0.4. Each row is one run of 150 s with one departure and one join, which is 15 times the planned churn. The last three columns of evidence use one kind each.

| Client | At the planned churn | All evidence (95% interval) | Restarts | Listed members | Unlisted members |
|---|---|---|---|---|---|
| No defence | 3.0 | 82 (69 to 91) | 87 | 1.5 | 1.2 |
| Random omission (removed) | 4.1 | 84 (73 to 92) | 91 | 3.8 | 1.1 |
| Wait for the update | 1.5 | 32 (18 to 53) | 22 | 4.4 | 1.1 |
| Wait, and substitute cover circuits | 1.3, 2.2 | 23 (11 to 43), 33 (17 to 54) | 27, 41 | 0.5, 0.1 | 1.3, 1.0 |
| The same, and restart only each second (chosen) | 1.2 | 29 (11 to 52) | 28 | 0.7 | 1.5 |

The runs shared an overloaded machine, so their latencies are not comparable. The two middle rows waited 110 ms before every operation. The last has the guard's announcement, repeated cells and an analysis that
learns the restart's offset, so the gain of its restart schedule is not established. By estimate it raises the candidates after one restart from the 5 shards of an epoch to 17.

| Option | Assessment |
|---|---|
| Wait for an update before every operation | One more round trip for every operation |
| Send every update to idle clients | By estimate over 10 Mbit/s a guard at 4,000 peers |
| Announce the first missed update (chosen) | The round trip is paid only after a change. At 4,000 peers that is nearly every operation of an idle client |
| Cover circuits for a listed member (chosen) | First rejected, because a read may not know its reply's length. Such a read now asks that member for no piece. A large read then tolerates one slow member, not two |
| Decoy restarts | Not built: by calculation half of all operations would have to restart during a repair to reach 3% |
| Sealed members hold requests until the activation | Not built: nine late replies show as much as a restart |

What remains follows from refusing requests while a shard is sealed, and shrinks only with that time.

## An owner's records

| Option | Assessment |
|---|---|
| `ls` reads only the catalog's end | It would list names that another device has removed |
| Log every change in the catalog | Each overwrite would need a storage token and a second write |
| Skip reads while the owner has one device | A restored backup would list stale records without any sign |
| `ls` reads every catalog entry and shows no sizes (chosen) | No request reaches a known record: 100% after 10 uses became chance. Members can relate the catalog entries instead, and an entry to its record once, at its creation |
| Spread check-ins over hours by default | Another device may have brought a deadline forward, and reading the record to find out is the leak itself |
| `check-in --spread` (chosen) | The user vouches for that. Its gain is not measured, because no trace is long enough |
