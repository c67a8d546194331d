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

More data was not enough: 684 operations on idle cores gave 50.4%, against a threshold of 50.2. The belief that peers read their input once a tick was wrong too. A peer
wakes about 4 ms before its tick and then reads continuously, so about a quarter of replies have their exact arrival time. The signal-to-noise ratio of the true member, in one trace of 1,314 circuits:

| Evidence | Ratio |
|---|---|
| The tick, with the fitted processing time | 15.3 |
| The tick, with a stronger prior, two processing times, or predictions for a missed frame | Within 5% of the tick alone |
| One table of exact round trips, in bins of 10, 5 or 2.5 ms | 10.5, 17.7, 20.3 |
| The tick, times a second table for the reply's time before it (chosen) | 25.2 |

The second table keeps the first intact, so it adds little noise where replies wait for slots. On the same traces the control rose from 50 to 99.9% (16 quiet peers), and from 9 to 82%
(16 peers at peak, on a busy machine). The scores with the defence stayed at chance.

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

Top-1 accuracy after 100 operations, in percent; chance is 0.4. Each row is one run of 150 s with one departure and one join, which is 15 times the planned churn; the first column is reweighted. The last three columns of evidence use one kind each.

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
| Decoy restarts | Not built; see [below](#decoy-restarts) |
| Sealed members hold requests until the activation | Not built: nine late replies show as much as a restart |

### At the planned churn

Reweighting kept each operation's evidence with the ratio of the two churn rates as its probability. It is removed, and runs with and without a departure are pooled instead. Top-1 after 100 operations at peak:

| Method | 16 peers | 64 peers |
|---|---|---|
| Reweighted | 1.2 (0.3 to 2.7) | 1.2 (0.1 to 2.7) |
| Direct; each record's first 3 operations, 8,000 a trace, 1,000 trials | 1.2 (0.3 to 3.2) | |
| Direct; 3 random operations, 32,000 a trace, a trial for every 10 (chosen) | 1.6 (0.5 to 2.7) | 1.7 (0.7 to 3.0) |
| Direct; only records that had 100 operations (56 and 52) | 0.5 (0 to 7.4) | 0.1 (0 to 7.0) |

The first 64-peer run, of 562 s beside a quiet cluster, scored 1.4 and was discarded. Its emulator lagged by up to 1.8 s, read p99 was 16 s, and its trace lacks 23% of the operations and a third of the handoffs.
Scoring other traces on the same cores explains the last 40 s; the link rate had already risen at 431 s, for an unknown reason. Two runs of 281 s, one after the other, lost no operation.

### Decoy restarts

These figures are from a model, not measured. An optimal observer sees 100 operations on one of 1,024 shards. 7% of them overlap a repair, and each of those has 15 candidate shards, which gives the measured 0.1% of restarts.
Decoys are assumed to be indistinguishable. It has no evidence from absent members. 20,000 trials a row:

| Change | Top-1 | Operations that restart |
|---|---|---|
| None | 1.2% | 0.1% |
| 8 candidates, as if the sealed time were 0 | 0.9% | 0.05% |
| 22 candidates, as if it were doubled | 1.6% | 0.15% |
| 2% of the operations during a repair are decoys | 1.2% | 0.2% |
| 10% | 0.9% | 0.8% |
| 25% | 0.6% | 1.8% |

A real restart follows short refusals instead of content, so a decoy after the result has arrived is distinguishable. A convincing one must delay the result by about a second, and
enough of those to halve the leak would set read p99. At 4,000 peers some repair is always running, so a quarter of all operations would wait. None was built.

## An owner's records

| Option | Assessment |
|---|---|
| `ls` reads only the catalog's end | It would list names that another device has removed |
| Log every change in the catalog | Each overwrite would need a storage token and a second write |
| Skip reads while the owner has one device | A restored backup would list stale records without any sign |
| `ls` reads every catalog entry and shows no sizes (chosen) | No request reaches a known record: 100% after 10 uses became chance. Members can relate the catalog entries instead, and an entry to its record once, at its creation |
| Spread check-ins over hours by default | Another device may have brought a deadline forward, and reading the record to find out is the leak itself |
| `check-in --spread` (chosen) | The user vouches for that. At first it still read all records without a release within a second; it now spreads those too |
| A longer default for `check-in` | The user waits for it, and even an hour is linked within 10 uses on a quiet network |
| The web page starts from its cache, and spreads its reads over 10 minutes (chosen) | It had read every record together at each unlock, return to the tab and change of a release. Another device's change can now appear 10 minutes late, which the page says |
| Mark releases in the catalog, so that `check-in` skips other records | Not built: setting a release would need a storage token, and a lost mark would let it fire despite check-ins |
| Omit the members that two records share | Not built: it fits at most 2 members a record, fails against colluding ones, and would leave check-ins with 7 holders |

Top-1 after 1 / 10 / 100 uses on 64 peers. The spread rows are modelled at the traces' request rates.

| | Quiet | Peak |
|---|---|---|
| A listing within 1 s, as the page made before | 98 / 100 / 100 | 26 / 100 / 100 |
| Within 10 minutes | 5.3 / 92 / 100 | 1.2 / 1.5 / 9 |
| Check-ins within 5 s | 100 / 100 / 100 | 87 / 100 / 100 |
| Within an hour | 19 / 100 / 100 | 1.9 / 8.6 / 74 |
