# The handoff protocol

## Problem

Clients wait from the seal until the activation, with a target of 2 s at 80 ms round trips and 305 records. One departure starts about 165 handoffs. Costs below are estimates from per-operation timings unless marked as measured.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When to deal | After the merge, only the carried versions: 5 message delays from seal to signatures. With the seal, every held version: 3 delays, and 9 dealings instead of 5. | With the seal. |
| How to verify | Every member checks 5 dealings and combines the commitments: 150 ms a member. The coordinator combines once (120 ms), and members check only their combined shares in one multiscalar multiplication: 15 ms. | Combined. A share on a committed polynomial with the owner's `g^s` is correct whoever computed the commitments. Wong's checks run only to name a dealer. |
| Proof of a bad part | Reveal the member's key: gives 4 liars a fifth share. A proof of discrete-logarithm equality: an in-house primitive. One key for each dealer: 9 key derivations. | One key for each dealer. |
| Withheld parts | Signers forward whole dealings: 5.6 MB a handoff. The coordinator forwards each member's part: 1.6 MB. | The coordinator. It can starve 2 members, who then request another handoff with the next coordinator. Nothing is erased meanwhile. |
| Evidence for readers | Activation signatures and a Merkle proof: 700 bytes a reply and 230 µs a read. Five equal reports: free, since a read needs 5 honest shares anyway. | Five reports. |
| A write whose commit was carried | Commit it again: a liar could then show readers owner-signed commitments that no honest share matches. Sign receipts in reply to `Store`. | Receipts in reply to `Store`. |
| Late seals | A separate recovery protocol, or further sources in the ordinary merge. | Further sources. The manifest lists each unresolved configuration. |
| Erasure | Always wait for every member: one liar prevents it for ever. | Seven members after 10 minutes. |
| Who tracks a shard | Every peer computes every placement each epoch: 65,536 × 4,000 scores. | Members only. Coordinators tell newcomers. |
| Large shards | Split messages, or cap the shard. | A cap of 1,200 records, four times the planned size. |

## Mistakes

- Pieces were keyed without the member index. A peer that returns at another index, or signs competing manifests, would have overwritten its own pieces.
- The first simulator let every removed peer rejoin. That hid that a peer which leaves on request is unlisted at once, and never erased its shares. It showed when the directory began to suspend peers that withhold seals. A leaving peer then erased without asking, until the [review](handoff-review.md) added confirmations. A peer that is removed for a fault still cannot, and the erasure check covers listed peers only.
- The first `late-seals` scenario rolled back 4 of a write's 7 holders and expected recovery. Only 3 shares existed, so the refusal was right. It now expects recovery after 2 rollbacks, and a refusal until an overwrite after 4.
- `returning-liars` seed 10 ended with refused reads. Its final reads ran while the holder of the fifth share was still suspended. It now waits until they have rejoined. The longer run exposed a real loop of 54 handoffs: an awaited peer triggered them, but its seal was never merged. Only an active peer that can seal now triggers one, and that seed has 3 handoffs, each for a change of seats.

## Measured, in virtual time

Seeds 1 and 2, with a directory that decides every 500 ms. CPU time is not counted.

| Scenario | Longest seal to activation |
|---|---|
| `full-replacement` | 0.65 s |
| `hidden-holders` | 0.79 s |
| `random-churn`, up to 5% loss | 2.1 s |
| `withheld-parts` | 5.8 s |
| `withheld-seals` | 7.6 s |
| `mass-partition` | 0.65 s |

`mass-partition` first took 55 s, because a shard with 3 or 4 members cut off stayed sealed until the partition healed. Such a shard is no longer sealed, and that row was measured again.

## Planted faults

Each of these temporary edits to the product code failed its scenario.

| Edit | Scenario |
|---|---|
| Trust any 5 or 6 seals | `late-seals`, seeds 3 to 5. Seeds 1 and 2 draw only 2 rollbacks and missed it, so the tests run 5 seeds. |
| Drop a commit that has under 5 dealers | `hidden-holders` |
| Believe 3 equal reports | `forged-commitments` |
| Sign without verifying shares | `withheld-parts` |
| Accept skipped peers at once (before [probes](handoff-review.md) replaced the delay) | `accomplices` |
