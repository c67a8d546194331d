# Keeping the original branch erased records that both branches held

Found by a model tester on real processes.

## How it showed

Nine restored authorities forked the log, and ran for 170 s. The groups kept the original branch. Each shard with 5 restored members then refused,
and after `abandon-shards` it had no version of records that were unchanged since the snapshot: 9, 3 and 21 of 48.

## Cause

The restored branch handed those shards off, and erased the common configuration. After `peer rejoin` the peers erased the new configuration too, because the original branch uses its number for another.

## Fix

| Option | Result |
|---|---|
| Erase nothing for some days after a recorded rollback | Rejected: the erasure can precede the proof, and old shares would outlive their 10 minutes |
| Refuse `peer rejoin`, or advise a second restore | Rejected: the snapshot may be gone, and keeping the restored branch needs the same erasure |
| Keep the configuration under its own number | Rejected: later handoffs reach that number |
| **Keep it under a reserved number, and let an abandonment reshare from it** | Chosen |

The directory cannot vouch for that configuration, so any 5 peers could invent one. It therefore adds only shares of owner-signed versions, to records that have no other, and no seal
of it counts towards trust or a release. Its seats get their IDs from the directory: a seat with another dealer's ID would let a complaint reveal that dealer's key.
A version from a configuration above the abandoned one is dropped, because it would count as confirmed and outrank later writes.

The same rule uses a [snapshot from before a handoff](restore-before-handoff.md) when an unrestored member has the active manifest, or when the holders are no longer members.

The first version stalled: the shard was already sealed, so dealers answered the same offers from their cache, without the new dealing.

## Tests

`record_of_both_branches_is_readable_after_the_restored_branch_is_discarded` and `snapshot_from_before_handoffs_is_readable_although_a_member_has_the_active_manifest`, in virtual time.
`rejoining_peers_wait_for_the_original_branch_and_erase_their_own` had required the erasure that lost the records. It now allows the reserved number, and the first test checks that this is erased after the handoff.
The rule is not model-checked; it confirms no version that the shard's own seals do not show.

## Cost

One new message. An abandonment takes 4 to 6 s longer. Five peers of 3 groups can offer a [false salvage](false-salvage-blocked-shard.md), or add records to an abandoned shard.
A discarded branch's shares stay on disk until the shard serves again.

## Limits

Records that an earlier build has erased are gone. So is the common version of a record that the discarded branch overwrote or deleted:
`record_that_a_discarded_branch_overwrote_keeps_its_common_version` is expected to fail. Only keeping superseded shares would save it.
