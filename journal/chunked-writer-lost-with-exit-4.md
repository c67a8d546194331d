# The loser of two chunked overwrites exited with code 4

Found by a model tester.

**Cause.** A chunked write reads the record's version, and then its root. If another device saved in between, it failed with "concurrent writes preempted every attempt".

**Fix.** It reads both again, and so reports the conflict.

**Test.** `overwrite_conflicts_if_the_version_changes_before_its_root_is_read`.

**Cost.** None.
