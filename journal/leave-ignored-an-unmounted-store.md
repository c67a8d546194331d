# `peer leave` reported success for a store on an unmounted disk

**Found** by a model tester. The command said that the peer had left, although the unmounted disk still had its shares.

**Cause.** It counted a missing store as empty. Only `peer run` had the [check of the mount point](unmounted-data-disk.md).

**Fix.** `peer leave` starts with the same check.

**Test.** `leave_refuses_while_the_disk_of_the_store_is_not_mounted`.

**Cost.** A volunteer whose disk is gone for good deletes `peer.mount` first.
