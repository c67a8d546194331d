# Members claimed fragments that they had lost

Found by a model tester, as the second half of a fault in store recovery. A recovered store had its record states but no pieces.
Each handoff copied the states' stripe masks, so the peer reported `has_all_shares` and repaired nothing. Only the scrub noticed, at
256 KiB for each shard in 2 minutes.

A handoff and each audit now ask the store whether it lists every piece, which also heals stores that are already in this state.
Reading the pieces instead was rejected: a full shard has over 100 MB of them at each member. The lookup does not verify an absence
against the table's digest, which takes a scan. A wrong answer only starts a repair.

Two related faults were found by reading. A damaged piece that a read met started no repair, and now starts an audit within 10 s.
A transient read error in the scrub marked a fragment as lost until it was rebuilt; the next scrub now verifies it again.

The simulator's `lost-pieces` scenario shows the fault. The cost is one index lookup for each piece in each audit, and two in each handoff.
