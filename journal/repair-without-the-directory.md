# Repair without the directory

[The manual](../docs/escrow.md) has the rules as built. The models are in `crates/tiwa-lab/src/model/escrow/` and `crates/tiwa-lab/src/escrow_loss.rs`.

## Problem

Only the directory activates a configuration, and 5 stopped authorities stop it. Peers keep departing, so a shard is lost once 5 of its members have gone. With 20 million records and 10% of peers leaving each hour, that is 590 records in 30 minutes and 260,000 in 2 hours, by the binomial formula.

Two things must outlast the members: the shares, and the knowledge that no later write, check-in or firing exists. Letting 7 members sign their own successor is no way out. It forks against a 5-seal activation with 3 liars, and cannot act after 3 simultaneous departures.

**The limit.** A departure must be noticed, which takes a timeout, and one index must be rebuilt from 5 others: about 45 MB for a shard of 305 records, or 7 s at the repair cap. A design that repairs at 7 live holders loses a shard only if 3 more depart within that time.

## Keeping the shares

| | Reshare to 9 holders, as first designed | **Recover the member's own share** |
|---|---|---|
| Agreement | A coordinator, a list of holders, 7 signatures, and a chain of such escrows | None. A replica acts alone, and 2 replicas of one index are harmless |
| Stored | Every escrow that a holder has signed, with a bound to invent | The rows of the active configuration, as at a member |
| Merge | Must select one escrow, and track its commitments | A dealing of index `i` verifies against the same commitments, whoever signs it |
| Work for one departure | 7 dealings and 9 verifications of every record | One scalar from each of 5 helpers, and one verification |
| Writes after the copy | A further escrow | The replica's next pass |
| Fragments, erasure | New code for each escrow | The existing code, unchanged |
| Secrecy | A fresh polynomial for each list | No peer may ever get 2 indexes |
| New cryptography | None | Masked Lagrange summands, 60 lines |
| Lost in 2 hours; unconfirmed | 23; 930, with a timeout of 120 s | Under 2; 190, with about 60 s |

The first was model-checked at commit `a00e158`, and never built. Reading the handoff showed why it would be large: its coordinator and signer assume one target that the directory's placement names. The difference in losses is mostly that of the timeouts. Both figures omit the repair backlog after the stall, with which the second is 8; 400. The tables here omit it too.

**Which peer gets which index.** Filling vacancies in the order of the ranking is natural, and wrong. Helpers see different vacancies and different last epochs, so one peer gets 2 indexes, and with 3 members it has 5 shares. Helpers cannot prevent that by remembering whom they helped, since 2 sets of helpers need share no honest one. The index is therefore a function of the configuration, the group and the key. Giving each group 2 indexes also keeps the group cap against an adversary that cuts links. It costs candidates: with 8 groups and 64 peers, about 1 index in 8 has none that is live.

**Finding a lying helper.** A masked summand cannot be verified alone. Commitments to the masks would only show that one of a pair lies. There are at most 56 sets of helpers and each costs one round trip, so the replica tries them all.

**When to start.** At the first silent member, 83% of shards would copy within 2 hours, and 87% at once in a partition of a fifth of the peers. At the second it is 50% and 56%. The cost is that a version with only 6 honest holders can be lost before any replica starts. The model shows that.

**Noticing a departure.** A peer at the target shares committees with about 1,200 others, and each probe of one opens a connection. Probing all of them every 10 s would be 120 handshakes a second. Holders instead poll in turn and share their suspicions, at 5 polls a second. The first version let each holder cycle from a random start, and one departure went unnoticed for 20 s with polls every 4 s. Holders now derive their turn from the time since the last epoch, so each is polled once in every interval.

## Confirmation

| What a member does without a quorum | Confirmation | A quorum that returns before the directory | Model |
|---|---|---|---|
| Keeps serving | None: 260,000 records stay unconfirmed, and their releases never fire | Serves | Safe |
| Keeps serving, and its statement counts as a seal | Wrong | Serves | Stale read, firing after a check-in and a second firing, with no liar |
| Seals | Yes | Waits for the directory, which breaks P4 | Safe, but waits |
| **Suspends, until its witnesses cancel** | Yes | Serves, unless 2 witnesses have finalized or are silent | Safe |

Two further rules were rejected on paper. Sealing only records without a release leaves exactly the releases unconfirmed, for ever if the owner was arrested. Letting sealed members vote fires a release whose owner could not check in.

**No rule satisfies both P2 and P4 without an exception.** Let 6 members make statements, and compare two runs. In the first, a seventh member returns, the seven reach an owner but nobody else, and then all depart. In the second, they all depart at once. If P4 makes the seven serve, they save a check-in or fire. The remaining peers see the same in both runs, so confirming in the second is wrong in the first. The model finds this as `ResumeWithoutWitnesses`.

Each member names its own witnesses, so members need not agree on them either. A lying member gains nothing by its choice, since it could sign a seal.

| Cancellations; finalizations of 9 | Lying witnesses tolerated, without and with removals | Unconfirmed after 2 hours with 1% of peers hostile |
|---|---|---|
| 7; 7, as first designed | 4; 2 | 42,800 |
| **8; 6** | 4; 3 | 11,400 |

Witnesses finalize when 7 are left, so with a quorum of 7 one hostile witness blocked them. Two silent witnesses had already ended any cancellation, so the second row costs only this: 2 hostile witnesses, instead of 3, can keep a returning quorum waiting.

## On real peers

`scripts/isolate target/release/tiwa-lab run workloads/stalled-directory.json --peers 64 --report report.json` pauses 5 authorities for 600 s. This is one run of `cb9c9a6`, of 13 minutes, alone on 32 AMD EPYC cores of a shared host, with the stores in memory.

| Measure | Result |
|---|---|
| Records lost; violations | **0 of 4,641;** 0 |
| Departures; removals | 14, of which 3 were authorities; 14 |
| Reads refused; saves refused | 1,075 of 5,257; 308 of 1,378 |
| Causes of the refusals of all operations | Unreachable guards 787, the committee 630, a token 30, `Busy` 7 |
| Read p50; save p50 (s) | 2.5; 4.4, counting each refusal as slowest |
| Fewest live shares, without replicas | 4 |
| Departure to 9 complete members, p50 / p99 (s) | 322 / 699, with the stall. All 1,896 repairs completed |
| Seal to activation, p50 / p99 (s) | 0.7 / 120, over 1,736 handoffs |
| From the end of the load until the cluster settled (s) | 95 |

So the records survive, but a fifth of the run's reads and saves are refused. `--no-escrow` was not run on this commit: [the manual](../docs/escrow.md#losses) has its earlier runs.

## What failed

- **The first handoff left every record unconfirmed,** in 6 of 120 seeds in which all 9 members depart. The new members learn of their seats from the first replica's announcement, and one coordinated at once with the replicas that it knew. A second handoff completed the records 3 s later. A coordinator now waits for replicas and restarts with them, and signers delay a proposal that omits one. Then 0 of 200 seeds failed.
- **A candidate that missed the last activation** answers probes and never becomes a replica, which blocks its index like a liar. It was the simulator that never repeated a lost epoch. The product has no rule against it.
- **The first planted defects were not found.** A lying coordinator merged its own true seal, which never passes the simulator's filter. And a lost check-in of 60 s hides behind the grace period of 120 s, so the scenario now cancels the release instead.
- **Six of 12 defects that were planted in the product passed every scenario:** writes after a statement, either decision after the other, no further pass, fragments not taken from replicas, and replicas that count as seals. Redundancy hid them, since 90 s between departures leave 9 holders. `stall_tests.rs` now has a minimal case for each.
- **Any peer can claim to be a replica,** and only the 5 dealings that a merge uses are verified. A review found that false ones could decide which fallback a manifest keeps. Those comparisons now count only members.
- **The first run on 64 peers used up the emulator's 20,000 file descriptors.** It kept every abandoned connection to a paused peer open.

## What stands in the way

After 6 hours, 110 records are lost and 900 unconfirmed, against a goal of 100. A shard stays unconfirmed if 2 of its last 6 members depart within the 63 s that a silence takes to notice, so the count falls with the square of that time. Two thirds of it is the wait for a poll. The relays know of a leaf's departure within a second, and could tell its shards.

A shard that has 6 members serves nobody until the directory returns: 1,059 of 5,257 reads were refused in the run of 600 s. Over half of all refusals there were of users whose guards had gone. The handoffs after a stall also wait about 110 s for the removals, which the directory defers in a mass silence.

## Counterexamples

Each row is a planted defect that a model must find.

| Rule | Without it |
|---|---|
| The first replica at 7 members, not 6 | Two of the 6 have missed the write |
| Replicas are replaced, and help | Five departures lose the version, as without an escrow |
| A further pass after each change of holders | A write on 7 members reaches no earlier replica |
| Cancel every open statement, not one | A member resumes because B is cancelled, and signs a receipt. A is then finalized |
| Decisions are durable | The same witnesses cancel and finalize, so a fired release is pending again |
| A finalization names its statement | That of A validates the cancelled B |
| 8 cancellations; 5 finalizations need removals | With 4 liars, no honest witness is in both sets |
| Five statements need removals | They are 4 liars' and that of one member that missed the write |
| Count each member once | Its statement and its later seal count as two |
| Statements carry certificates | A fired release is pending again |
| Grace after resuming, at staying members, and at newcomers that merge a statement | The release fires before its blocked owner can check in |
| A peer's index does not depend on vacancies | Four peers have 5 shares |
| Only holders' mask keys count | A replica unmasks each summand with 4 keys of accomplices |
| Masks name the set of helpers and the recovered index | The difference of 2 summands is a multiple of the helper's share |

| Model | Checks | Faults |
|---|---|---|
| `answers` | P2; nothing fires early, twice, after a check-in or without the grace period | 4 liars; 2 liars and any removals |
| `durability` | Live honest peers hold 5 indexes | Any departures, 2 returns, and 2 liars or missed writes |
| `secrecy` | P3, by Gaussian elimination over every summand that 4 peers can request | Any 4 indexes |

One more liar breaks `answers` and `durability`. A seal is final, so `answers` asks in every state whether *some* acceptable merge would be wrong. That is how the directory returns at any point.

**Not modelled,** and covered only by simulator scenarios: late replicas, erasure, restarts, fragments, complaints and time.
