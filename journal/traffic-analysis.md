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

Some controls still fail, and the causes are not isolated:

- Volume on a later 16-peer peak trace: 3%. Probably a departure shifts whole series, which are standardized over the run. A moving baseline is the next thing to try.
- Round trips on quiet 16-peer QUIC traces. At 64 peers it failed with 308 operations, and passed with 1,327. It passed at 100% on TCP, where one loss stalled about six frames and not one. QUIC may leak less, or the analysis may model it worse.
- The guard at 4,000 quiet peers: 12%. Probably 100 simulated cover circuits a member are too few.

## What the analyses found

| Leak | Top-1 accuracy | Change |
|---|---|---|
| Round trips | 30% after 100 operations on 64 peers | [Reply slots](reply-slots.md) |
| A member names the guard from its last relays | 93% after 100 on 4,000 | [Four links](reply-slots.md): 6 to 7% |
| An operation omits a dead member, or restarts | 25% after 100 on 64 peers with a departure in 60 s; 0.8% with one in 240 s, on later code | Random omission, below |
| `ls` read all records at once | 65% after one at peak | Random delays of up to 1 s: 23%, and 98% after 10 |
| `check-in` drew its random delay only after reading every release | 99% after one at peak | The delay comes first: 84%, and 100% after 10 |
| The times of `store.sqlite-wal` and `last-commit` dated the last write | | The peer sets them every 100 ms. Restoring old times would still leave the change time |
| Both ends of a circuit | 76% after one at peak, 98% when quiet | None. Hiding it needs delays of minutes, or clients that send at a constant rate |

The check-in's delay was believed to work, and did nothing. Longer delays would not help much: the evidence adds up over commands.
Only an `ls` that reads no record, and check-ins at independent times, would close these.

### Omitting a member

By calculation, at 4,000 peers and 10% churn an hour, 0.5% of operations meet a dead member. Each leaves about 500 shards, so 100 operations name the shard in about 3% of trials.

| Option | Assessment |
|---|---|
| Send a cover circuit in its place | The circuit layer does not know the reply's length, and the retries still show |
| Send the request to another member | A write would give that member two shares |
| Omit a working member from 1 read in 8 (chosen) | It takes the same code path, so it looks the same. An omission then multiplies a shard's odds by 8. Such a read tolerates one slow member, not two, for its first second |

Writes are left out, because a missed write starts a handoff. Neither the gain nor the latency cost of the omission is measured.
