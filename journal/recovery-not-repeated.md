# `ls` did not complete a failed recovery

Found by a model tester. After the scan of `init --recover` had failed, `ls` listed the records as advised, but `rm` reported a conflict.

**Cause.** Only that scan stored which content the device had recovered.

**Fix.** The scan first creates the file `recovery-pending`. The first listing that succeeds stores the content's digests, and removes it.

**Test.** `listing_completes_a_failed_recovery`.

**Cost.** One more state file. A device whose scan failed in an earlier build still has to read a record before it removes it.
