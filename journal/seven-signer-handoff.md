# A handoff with 7 signers removed the margin for a departure

Found by a model tester on real processes. Two members were paused during a handoff. When they resumed, one signer departed and 2 lost
their stores. Every record was then unconfirmed, although 6 intact disks had its shares.

## Cause

Those were shares of the previous configuration. Their holders still kept them, because erasure needs every member's report. But the
manifest had dropped that configuration and its commitments, so no merge could use them, and the next handoff erased them.

## Fix

Each manifest keeps the sharing from which it reshared a version, as a fallback. Holders deal it until they erase it, and a merge
uses it when the newer sharing has under 5 dealers. The rule for erasure is unchanged.

| Option | Result |
|---|---|
| Require 9 signatures | Rejected: 2 faulty members would keep a shard sealed |
| Send the missing parts later | Rejected: that needs the same 5 dealers, which are among those that fail |
| Add a fallback only if an offer is missing | Rejected: a member can also fail after its offer |
| Await the previous configuration like an unresolved one | Rejected: every shard would report absent members, and wait 2 s in each handoff |
| A new field in the manifest | Rejected: stored manifests must keep their hashes |
| **Use the field of the pending version** | Chosen. A sharing of the surviving version is a fallback, and any other is pending |

`handoff-obstruction.md` had rejected this for its cost, when only a faulty coordinator seemed able to omit 2 members.
A fallback that always named the latest configuration would fail if the 2 members missed a second handoff. It therefore stays while as
many members deal it as the newer sharing.

The first version broke `withheld-parts` in 4 of 5 seeds. Once 4 accused dealers left too few new shares, the merge used their corrupt
fallbacks, and the further complaints outlasted the wait for signatures. A complaint now excludes its dealer in every configuration.

## Tests

`record_survives_2_failures_and_a_departure_after_a_handoff_with_7_signers`, the same after 2 handoffs, and `model/fallback.rs`.
The `late-dealer` scenario takes one member's shares, and now takes those of the previous configuration too.

## Cost

A manifest is about twice as large. A handoff that starts before the previous erasure deals twice, and one that needs a fallback stays sealed for up to 2 s longer.

## Limits

The fallback ends with the erasure: after 10 minutes, or once the 2 members are removed. [A later entry](crashed-members-missed-handoff.md) covers members that crashed instead of pausing.
