# Plaintext stayed on a full btrfs disk, or on one without directory locks

Found by a model tester: after a download had filled a btrfs disk, neither the next download nor `wipe` removed its plaintext. The second case was a lead from reading.

**Cause.** The erasure stopped at a failed rename or overwrite, and both need free space on a copy-on-write file system. The next download took a directory that it could not lock for that of a running process.

**Fix.** The erasure goes on after any failure, and unlinks a file that it cannot overwrite. The lock is a file in the state directory, which needs locks anyway.

**Tests.** `plaintext_is_removed_although_the_rename_and_the_overwrite_fail` and `next_download_erases_plaintext_in_a_directory_that_it_cannot_lock`. They cause the failures without such a file system.

**Cost.** One empty file in the state directory during a decryption.
