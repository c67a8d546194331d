# An erased key stayed on disk after a failed sync

**Found** by a model that read the code. It has not been shown on a failing disk.

**Cause.** After a failed `fdatasync`, Linux keeps the new bytes in its cache as clean pages. The repeated erasure read
zeros, wrote nothing and synced nothing. A new key could likewise exist only in the cache after a restart.

**Fix.** An erasure also writes the slots that read as zeros. Opening writes and syncs the whole file, and ignores a
failure, so that a full disk still opens.

**Test.** `erasure_overwrites_slots_that_already_read_as_zeros` checks that both writes occur.

**Cost.** One small write for each free slot in an erasure, and one sync at start-up.
