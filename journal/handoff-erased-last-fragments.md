# A handoff erased the last fragments of a record

Found by a model tester on real processes. Five members of a shard were removed, and 2 returned while their group's quota kept
them from joining. They dealt their shares, the handoff completed, and all old holders erased. Two of 4 records were left with 4
fragments on all disks together, and `network status` said `healthy`.

## Cause

1. A removed holder could deal, but was never asked for fragments.
2. A failed repair counted as complete, so that an owner cannot block the erasure of shares.
3. A holder deleted fragments together with shares, on those reports. After 10 minutes it did so even on incomplete ones.

The third is the general cause: any holder that a repair did not reach in time lost the record.

## Fix

| Option | Result |
|---|---|
| Exempt seated peers from the quota | Rejected: leaving, expelled and stalled holders have the same effect |
| Report a failed repair as incomplete | Rejected: one owner could keep old shares on disk, and the 10-minute rule would still erase |
| Ask every removed holder | Rejected: most are gone for good, and each would delay a sealed shard |
| **Ask the removed holders that dealt in the proposal** | Chosen. Their timeouts count like an active holder's |
| Let members fetch from every earlier holder | Rejected: members would have to store earlier committees |
| **Members list what they lack. A holder keeps those fragments without the shares, and sends them** | Chosen. No stored format changes |

A holder deletes once the member with its index has the fragment. Without that rule, a version that never had 5 fragments would
keep every later holder from leaving.

Five members with a failed repair make `network status` `degraded`. Records that lost their fragments before the fix cannot be restored.

## Tests

The simulator now checks each deletion of a piece, in every scenario: it must leave 5 pieces of that stripe of the latest saved
version. `refused-returns` is the tester's case, and `stalled-holder` the general one. Both lose records in 6 of 6 seeds
without the fix. The first version of the check never applied, because it compared a field that these scenarios do not set.

## Cost

A status has up to 10 more bytes for each missing fragment, which changes the wire format. A peer that leaves with a needed
fragment exits with an error after 11 minutes, and must join again to deliver it: members accept only 4 KiB messages from unlisted peers.
