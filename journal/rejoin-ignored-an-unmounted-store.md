# `peer rejoin` reported success on an unmounted disk

**Found** by a model tester who read the command.

**Cause.** It lacked the [check of the mount point](unmounted-data-disk.md), so it created a new directory log under the empty mount point. The peer was still forked once the disk was mounted.

**Fix.** `peer rejoin` makes the same check as `peer run` and `peer leave`.

**Test.** `rejoin_refuses_while_the_disk_of_the_store_is_not_mounted`.

**Cost.** A volunteer whose disk is gone for good deletes `peer.mount` first.
