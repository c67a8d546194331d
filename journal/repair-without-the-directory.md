# Repair without the directory

This design is model-checked, and not built. The models are in `crates/tiwa-lab/src/model/escrow/`.

## Problem

Only the directory activates a configuration, and 5 stopped authorities stop it. Peers keep departing, so a shard is lost once 5 of its members have gone. With 20 million records and 10% of peers leaving each hour, that is a computed 590 records in 30 minutes and 260,000 in 2 hours.

In an *escrow*, the surviving members reshare the shard to 9 *holders*, who serve nobody. When the directory returns, an ordinary handoff takes its dealings from the holders. Nothing forks, and clients do not change. The data is then safe. The hard part is to *confirm* it: a merge needs 5 members' seals to know that no later write, check-in or firing exists, and by then under 5 members are left.

## What a member does when it deals

| Rule | Data | Confirmation | A quorum that returns before the directory | Model |
|---|---|---|---|---|
| Keeps serving | Kept | None: 260,000 records stay unconfirmed, and their releases never fire | Serves | Safe |
| Keeps serving, and its statement counts as a seal | Kept | Wrong | Serves | Stale read, firing after a check-in and a second firing, with no liar |
| Seals, as first designed | Kept | Yes | Waits for the directory, which breaks P4 | Safe, but waits |
| **Suspends, until 7 holders cancel the escrow** | Kept | Yes | Serves, unless the escrow was finalized or 3 holders are silent | Safe |

Two further rules were rejected on paper. Sealing only records without a release leaves exactly the releases unconfirmed, for ever if the owner was arrested. Letting sealed members vote fires a release whose owner could not check in.

**No rule satisfies both P2 and P4 without an exception.** Let 6 members deal, and compare two runs. In the first, a seventh member returns, the seven reach an owner but no other holder, and then all members depart. In the second, they all depart at once. If P4 makes the seven serve, they save a check-in or fire. The remaining holders see the same in both runs, so confirming in the second is wrong in the first. The model finds this as `ResumeWithoutHolders`. Resuming must therefore reach the holders, and the exception is a quorum that cannot.

## The rules

An escrow's ID is the configuration, the ordered list of holders, and a nonce of its coordinator. Every signature below covers that ID and has its own domain, so none counts towards an activation. *Silent* means that a peer has ignored this peer's own probes for 120 s, and no epoch has arrived for as long.

1. **Deal at 7.** Once only 7 members are live, each deals its shares and sends its commits, and *keeps serving*. That dealing confirms nothing.
2. **Suspend at 6.** The shard has no quorum then. Once 4 other members agree, each stops answering, voting and acknowledging, syncs the escrow's ID, and sends a *statement*: the content of a seal, with its check-ins and certificates. It deals what changed since step 1. It may suspend for several escrows, and for one only once. A statement counts for any target, so a suspended member answers no [sealed read](sealed-reads.md).
3. **Holders** are the live previous holders at their indexes, and then the next live peers among the last epoch's top 24, under the group cap. A dealer checks that the 9 *identity keys* differ, probes each omitted peer itself, and draws a fresh polynomial for each escrow.
4. Each holder verifies its shares against the owners' commitments, stores them with the signed statements, rebuilds its fragments, and signs. It keeps *every* escrow that it has signed. To bound that, it signs one incomplete escrow for each coordinator and source, and at most one in 120 s. Seven signatures complete an escrow.
5. **Repeat** once only 7 *signers* of the latest complete escrow are live. Its signers deal, by step 3.
6. **Cancel.** A suspended member that reaches 6 others asks the holders to cancel. A holder signs unless it has finalized that escrow, also if it has never seen it, and syncs that decision first. A member resumes when it has 7 cancellations of *every* escrow for which it has suspended. It then starts the releases' grace period. Holders keep the shares of a cancelled escrow.
7. **Finalize.** A holder signs a finalization unless it has cancelled, and syncs that decision first. It does so only when the directory advances, or when step 5 is due for an escrow with statements. Finalizations travel with the statements to later holders.
8. **Merge.** A statement counts as its member's seal only with 7 finalizations of its own escrow, or with 5 if the directory has removed every other holder of that escrow. Each member counts once, by its index. The thresholds for seals then apply as today. The merge recomputes the manifest from those seals, and never adopts an escrow's. Any escrow of the configuration may supply the 5 dealings of a version. A higher commit without 5 dealers leaves its record unconfirmed.
9. A seal states whether its member has ever suspended. The new members start the grace period unless the merge has 7 seals that say no.
10. After another activation, statements count only as late seals of their own configuration. A configuration that is awaited also awaits the holders that announce themselves, and an abandonment first queries them.
11. Holders erase under the old members' rules, whichever successor was activated, and never before an activation.

A holder's decision is like a vote: a holder whose disk was rolled back counts as a liar. With `k` finalizations an escrow tolerates `k - 3` lying holders, as `k` seals tolerate `k - 3` lying members.

## Counterexamples

The first four are faults of the design as it was first written. Each row is a planted defect that the tests must find.

| Rule | Without it |
|---|---|
| 6: a seal can be cancelled | Three members return, and the 9 wait for the directory |
| 1: the first escrow at 7, not 6 | Two of the 6 are liars, so 4 deal. No further departure is needed |
| 5: count signers, not listed holders | Two liars sign and omit 2 honest holders. All 9 are live, so nothing repeats, and one departure leaves 4 shares |
| 9: grace after any suspension, not only after merging an escrow | The deadline passes while members are suspended. The directory returns, they seal afresh, and the release fires at once |
| 9: 7 seals, not any that are merged | Three suspended members are removed, and 3 others and 2 liars show no suspension |
| 6: grace after resuming | The members resume after the deadline and vote before the owner can check in |
| 6: every escrow, not one | A member resumes because escrow B is cancelled, and signs a receipt. Escrow A is finalized with its old statement |
| 6, 7: decisions are durable | The same holders cancel and finalize one escrow, so a fired release is pending again |
| 8: a finalization names its escrow | That of escrow A validates a statement of the cancelled escrow B |
| 8: 5 finalizations need removals | With 4 liars, one honest holder finalizes while 3 cancel |
| 8: recompute the manifest | An escrow's 5 statements are 4 liars' and that of one member that missed the write |
| 8: count each member once | One member's statement and its later seal count as two |
| 2: statements carry certificates | A fired release is pending again |
| 4: keep every signed escrow | An incomplete escrow replaces the fifth share of the complete one |
| 3: a fresh polynomial | One candidate fills index 0 of one list and index 1 of another, so it and 3 members have 5 points |
| 3: identity keys differ | A member that has joined again under a new ID has 2 indexes |

## The models

| Model | Checks | Faults | States |
|---|---|---|---|
| `answers`, one write and 2 escrows | P2 | 4 liars; 2 liars and any removals | 17,364; 109,876 |
| `answers`, a check-in that races a firing | P2; nothing fires twice or after a check-in | The same | 6,551; 21,269 |
| `answers`, a deadline at any point | Nothing fires early, or without the grace period | The same | 384; 849 |
| `durability`, 3 escrows | Five honest holders remain | 2 liars that coordinate; any departures and returns | 122,897 |
| `secrecy`, 2 lists | P3 | Any 4 of 13 peers | 466 |

One more liar breaks `answers` and `durability`, so the budgets are tight. All of them together take about 1 s of CPU time.

Enumerating seals, holders and messages was not tried. A seal is final, so the properties ask in every state whether *some* acceptable merge would be wrong. That is how the directory returns at any point.

**Not modelled:** rules 10 and 11; a second activation; restarts, which count as liars; fragments; complaints; the storage bound of rule 4; and time. `durability` assumes that an escrow completes between two departures. Decisions are taken by whole groups of holders, so the model does not show that 3 finalizations already block a cancellation.

## Expected losses

Records lost of 20 million, from a Monte Carlo model with 60,000 trials for each figure, an escrow that takes 140 s, and no returning peer. That model is not in this repository.

| Escrow | 30 minutes | 2 hours | 6 hours | 2 hours, 1% of peers hostile |
|---|---|---|---|---|
| None | 600 | 261,000 | 7,640,000 | 314,000 |
| First at 6, repeated at 7, top 24 | 31 | 930 | 6,600 | 14,500 |
| At 7, repeated at 7, any rank | 2.6 | 23 | 90 | 1,300 |

With rules 1 and 2, the third row estimates the lost records, apart from those written between the two steps. The second estimates the records that are kept but unconfirmed, because a member departed before 5 had suspended. Suspending after 30 s of silence cuts its 930 to 43, and costs little, since a suspension can be cancelled.

## Costs

- After a 2-hour stall, 50% of the shards have dealt, against 21% with a first escrow at 6.
- **P4 keeps one exception.** A returning quorum waits for the directory if 3 holders are silent or have finalized.
- P3 holds for any 4 peers. But an adversary that can also cut links chooses holders among 24 peers. If 10% of peers are hostile, 5 of those 24 are with probability 8.5%, against 0.09% for a committee.
- A record that is written after step 1 has only the members' shares until step 2.
