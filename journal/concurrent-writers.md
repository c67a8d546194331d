# Concurrent writers of one record

## Problem

The [independent promise check](promise-check.md) failed its availability rule in every run: two devices wrote one name on a
healthy network, and one exited with code 4. A member staged any higher version, so both writers could reach 7 members and
sign a commit. The lower commit then got no receipts, but readers could return it until the higher one arrived.

## Options

Only the last was built. The others were rejected by a model's reasoning.

| Option | Assessment |
|---|---|
| Report the loser as saved, ordered just before the winner | Linearizable for blind writes, but a vault's writes are conditional. Both users would see "saved", and one content would be gone. The loser also has no 7 receipts (P1) |
| Report a conflict if the winner's header does not replace the loser | The header shows that the winner never saw the loser, not that no reader did. "Nothing was changed" could be false |
| The later writer completes the earlier staged version, as in Paxos | A refused write could become visible, and so could a new record whose catalog entry was never saved |
| The later writer stages, and then waits before it commits | Its staged version still denies the earlier writer its receipts, so that one must write twice |
| **A member stages one version for each counter** | Chosen. It needs no new message or stored field, and no further round trip without contention |

No result is truthful once both writers have committed, so the second commit must be prevented.

## Design

Writers that start from the same commit use the same counter, so at most one of them reaches 7 members. A conditional write
with 7 answers and under 7 acknowledgements acts on the first row that applies:

| Answers | Action | Reason |
|---|---|---|
| A higher counter | Restart with that counter | It cannot preempt that version |
| 3 or more acknowledgements | Restart with the next counter, after a random delay | No competitor can have 7 |
| Otherwise | Repeat the request every 500 ms; after 10 s, restart with the next counter | The competitor's commit turns the answer into a conflict. A crashed competitor sends none |

Members only refuse more, and the rule for receipts is unchanged, so P1, P2 and P4 do not depend on the timeout.

Every conditional write of a vault repeats an unknown outcome in one function, `retry_unknown_outcomes`. It writes again if the record
is unchanged, holds one of its own versions, or is deleted as intended.

## Tests

`one_concurrent_writer_saves_and_the_others_get_a_conflict` runs 240 seeded message orders, with 2 or 3 writers, 0 to 2 silent members
and 1 or 2 stripes. In each, one writer saves and all others get a conflict. With the members' new rule disabled, seed 0 fails with an unknown outcome.

## Costs and remaining cases

- A write waits 10 s if another process staged a version and ended without a commit.
- A new name's content is staged again if its catalog entry takes over 7 s, instead of 10 s.
- The winner may be on only 7 members until the next audit, since the other two staged the loser.
- Contention still gives an unknown outcome if a commit is over 10 s late, a handoff separates staging from the commit, members lie about
  what they staged, or another device reads and replaces the version before it has 7 receipts. Readers may have seen the version in each case.
- `Precondition::Overwrite`, which only chunks, the lab and library callers use, does not wait.
