# Reads during a handoff

**Problem.** A sealed shard refused reads, for 88 s at p99 in a run of 4,000 peers, and for as long as the directory was stalled. The restart
after the activation was also the largest leak. [An earlier entry](sealed-shard-during-directory-stall.md) had rejected serving reads from sealed members.

**Limit.** A read that meets a handoff need not take longer than any other, nor send another circuit. Both hold unless a write was in flight at the seal, or 3 seats change.

## The rules

`docs/sealed-reads.md` states them. The argument that made them small: 7 members that all continue are a read quorum of the *next* configuration, which
has not yet acted on the record. A sealed read is therefore as safe as a read there, with the same fault budget.

| Question | Options | Choice |
|---|---|---|
| Must the 7 replies match? | The plan said so. The existing read already returns only a version that 7 members hold, and that is at least the highest of some 7 replies | Only the choice of those 7 changed. A commit that one member holds then blocks nothing |
| Stop for one record, or for the shard? | For the shard, any other user's request would restart a reader with an old view | One record. A set of 4,096 IDs, beyond which the seat stops |
| Who is outgoing? | A peer, or an incarnation | An incarnation. A second process with a copied key would otherwise act in the next configuration while the first answers |
| Can a seal's recipients name its target? | They are keys from offers, which do not bind the other seats | A hash of the target in the seal. Each signer checks it in the merge |
| Recipients | "Not released" from a sealed member could be stale, because a manifest can fire on the votes in the seals | Only a fired version is served |
| When does a read restart? | At the first overdue circuit, a guard could force that by delaying two | After refusals, or 2 s without progress |

## The model check

The first model kept 3 configurations with all their honest members (675,680 states at 4 liars), and could not grow to 7 or 9 honest ones. The present one follows only the
members of the reader's configuration, and lets any quorum of a later one expose a version. That covers carried and unconfirmed versions, late seals, deletions and reclaiming without modelling each.

| Liars | Rollbacks | Seals | Stale read |
|---|---|---|---|
| 4 | 0 | 7 | No |
| 3 | 1 | 7 | No |
| 3, 2 | 0 | 6, 5 | No |
| 0 | 4 | 5, with at most 2 outgoing members | No |
| 5, 4, 3 | 0 | 7, 6, 5 | Yes, as without sealed reads |

Each of 12 omitted rules gives a stale read: returning an unstable version, a commit after the seal, a seal for another target, counting outgoing members, trusting restarted
seals, and answering after a demanded seal, a later receipt, read reply, vote or seal, an erasure or a restart. Not covered: shares, splits, and abandonments.

## The simulator

`sealed_read_tests.rs` runs the real hosts, with 4 liars that replay their old stores. A save in the next configuration reaches only them, the newcomer and 2 honest members. The old
view's read then gets exactly 7 old replies, one of them outgoing, and refuses. With the lists stripped, or with one honest member that keeps answering, the checker reports the stale read.
The scenario `old-views` starts half of the reads of `random-churn` in the previous configuration.

## What it cost, and what went wrong

- Old shares are erased 8 s later. I first chose 10 s, and erased at the next status poll. Three scenarios failed, because they rely on erasure within 10 s, or 2 s for a peer that leaves. The
  period is now 8 s, its end starts a poll, and a leaving peer does not wait.
- The changed timing made `shard_with_10_deletions_a_second_is_never_full` fail. That was an old weakness: only an audit notices markers, and with probability 2^-9 no member's first
  audit falls in the 60 s that matter. Every 300 markers now start an audit.

## On real processes

The script that found the stall's bug kills 5 authorities during 16 handoffs. In each of its 8 trials, 8 running peers had sealed seats, and all 15 names stayed readable.

## The leak that remains

The aim was a handoff score within 2 points of chance after 1,000 reads at 5 times the planned churn. **That held for handoffs, and not for the score,** until [exit relays answered for failed members](hidden-member-failures.md).

A real run of 64 peers has one departure in 2 minutes at that churn, which is too few to resample 1,000 reads. `handoff_privacy.rs` instead forces failures in virtual time, and weights each phase by its rate.
The circuits of one run, as (requests, replies, long replies):

| Phase of the shard | No delay | Updates delayed by 3.5 s |
|---|---|---|
| Stable | 3,560 of (9, 9, 7) | 3,196 of the same |
| From 2 s before an activation to 20 s after | 499, all the same | 788, all the same |
| A member is listed as unreachable | 112, all the same | 68 of 153 differ |
| A member has failed, and is not listed | 97 of 103 differ | 129 of 141 differ |

My first run showed almost no replies. The link observer ended a circuit at its early reply, so it missed the ordinary one that a guard sees next, and so did the lab's traces. It now sees both.
That run also learned and scored on the same reads, which gave 2.2% from noise.

I had assumed that restarts were the only large leak, because the other evidence scored under 1% after 100 operations at the planned churn. But at this churn about 9 of 1,000 reads meet a failed member, and each narrows the shard to about 1%.

| Option | Assessment, by reasoning |
|---|---|
| Decoy circuits that fail | The count of answered circuits still shows the member, so both counts need noise: about 7 more circuits a read |
| Do not retry one unreachable member while 7 others can answer | Needed, but the short or late reply remains |
| **Also: the entry relay always answers at the slot, with the declared length, and drops a later reply** | Closes it for reads with early replies. It turns the slowest 3% of circuits into failures, and hides them from the guard's overload signals, so it needs a large run. Not built |
| The member pads a reply whose piece it lacks | Needed as well, for the seconds in which a vacancy's newcomer copies. Not built |

## Saves and check-ins

They still restart. In one run of `measure_handoff_score_of_saves`, 60 of the 64 saves that started in the 2 s before an activation sent extra circuits, and none of the 575 in the next 20 s. Activations alone named the shard in 99.8% of trials of 1,000 saves.

A sealed member cannot sign a receipt, so between the seal and the activation a save must wait, and its guard sees that wait whatever the circuits do.

| Option | Assessment, by reasoning |
|---|---|
| Members hold the request until the activation | Removes the retries, but the reply is late by the seal's duration: 3.5 s at p50 in a loaded run of 400 peers |
| The owner signs for "this configuration or the next", and continuing members accept it | Hides the time after the activation, which is what a delaying guard gains. The newcomer gets no share, so each such save starts another handoff, and reclaiming relies on the exact number |
| Every save takes as long as a seal | Three times the latency |

## A stall

In a run of 4,000 peers whose directory stopped, 81% of reads waited over 2 s before their first request. Each client waited that long for an update that its guard did not have.
The guard's acknowledgement now follows its update, so the client knows after one round trip. In virtual time the wait is now under 4 round trips, with the query of a standby.
