# `get -o MOUNT_POINT` decrypted a directory on the parent file system

Found by a model tester. The files were written beside the mount point, and the rename then failed with `EBUSY`.

**Cause.** The staging directory was always in the destination's parent.

**Fix.** If the destination is a mount point, a link to a directory or the working directory, the staging directory is inside it, and the entries are moved up once all are decrypted. What an earlier attempt left there does not block the next one.

**Test.** `directory_is_decrypted_inside_a_destination_that_cannot_be_replaced`, with a link, since a mount needs privileges.

**Cost.** In such a destination the top-level entries appear one by one, so a crash during those renames leaves only some.
