# A checkpoint in the lost period deleted the proof of a rollback

Found by a model tester. After a snapshot, 6 authorities were replaced and the groups decided `checkpoint`. The restored log then recorded no rollback, although a device and a forked peer held lost epochs, and another device read an old version as confirmed.

**Cause.** Only the first authority changes of the lost branch have 7 voters of the restored set, and a checkpoint drops their proofs. A device also dropped them after 16 further changes.

**Fix.** The checkpoint that replaced them is a proof itself: the new entry `LostCheckpoint` carries the groups' signatures on an epoch inside an outage. A device with over 16 proofs first drops one whose successor is valid for its predecessor's set.

Rejected: keeping the pruned proofs on devices, since one that was offline never receives them.

**Tests.** `checkpoint_of_a_lost_epoch_proves_the_rollback`, `online_device_proves_a_rollback_to_any_of_30_authority_changes`.

**Cost.** The two messages that carry a proof have changed. An earlier build cannot read an authority's stored votes on a block with the new entry. Without a checkpoint, a device's 16 proofs cover 32 to 96 changes by calculation.
