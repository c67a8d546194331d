# `ls` did not complete a failed recovery

Found by a model tester. After the scan of `init --recover` had failed, `ls` listed the records as advised, but `rm` reported a conflict.

**Cause.** Only that scan stored which content the device had recovered.

**Fix.** The scan first creates the file `recovery-pending`. Each listing then stores the digests of the records that the device did not know, and the first that succeeds removes the file.

The first fix stored those of all records. A model tester showed that `ls` then let `rm` delete another device's later, unread version of a record that this device had read.

**Test.** `listing_completes_a_failed_recovery`.

**Cost.** One more state file. A device whose scan failed in an earlier build still has to read a record before it removes it.
