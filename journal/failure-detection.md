# Failure detection

## Problem

Durability needs a departed peer removed in about 15 s. A liar, a pause or a partition must not remove
a working peer or start a loop of removals. The rejected options below were rejected by
counterexample, not by a run.

| Rejected | Counterexample | Chosen |
|---|---|---|
| 5 attestations | 4 liars and one honest authority with a bad link evict a peer | A quorum of 9 |
| Timeouts on the local clock | A resumed peer finds all its neighbours overdue | Count unanswered probes |
| Removal by signed time | The first epoch after an outage removes every silent peer | A log time that advances at most 4 s an epoch |
| Test for mass silence at each epoch | The last 3 peers to resume are no longer a mass, and are overdue | A flag on each peer until it resumes |
| Any removed peer returns at once | A member that withholds its seal announces itself again and blocks the 5-seal path | A 5-minute suspension if it was active |
| No limit on slow peers | Peers of 3 groups mark every honest relay slow | At most 5% of storage peers |

## Measured, in simulated time

- A killed authority of 16 peers was silent after 6.8 s and removed after 15.1 s.
- A pause of 4 s changed nothing. After 10 s the peer resumed in the same incarnation, and after 30 s
  it returned in a new one. No other peer's status changed.
- Of 32 peers, 7 were cut off for a minute. Each went silent once and resumed, and none was removed.
- A partition with no quorum on either side changed no status.

Open: authorities have no probe of their own for a slow peer.

## Seal demands under overload

`release-storm-faults.json` on 64 peers, on a machine that simulators kept fully busy, set off a loop: 23 honest peers were removed for withholding a seal, the first 13 during the partition. Ten minutes after the timed part 263 records were still unreadable, and the run was stopped. One unanswered demand among hundreds was enough for a removal, and each removal started more handoffs. Why single demands went unanswered was not isolated.

Three rules were added together: no demands during a mass silence, at most 3 peers or 2% suspended at once, and a supplied seal restarts the member's other timers. The next run had no removal and lost nothing, but it did not share its machine, so it is not an equal comparison. It still took about 4.5 minutes after the partition to deliver the last release. A liar can use the third rule to keep its seat while it answers other demands.

[Seal demands](seal-demands.md) has the causes, and the rules that replaced the third.
