# `wipe` succeeded with plaintext on an unmounted disk

Found by a model tester, who mounted another disk at the mount point of a crashed download.

**Cause.** A missing staging directory counted as erased if its parent had any entry.

**Fix.** The link is removed after the plaintext and before the directory, and the content is in a subdirectory, so that the link's target is never the download's result. A link without a target then always means "unknown", and `wipe` reports it. Comparing file system IDs was rejected: on FAT and exFAT the ID is the device number, which two USB drives share.

**Test.** `wipe_reports_plaintext_if_another_disk_has_the_same_mount_point`.

**Cost.** `wipe` also exits with code 1 if the user has deleted a crashed download's directory by hand.
