# A running download wrote its plaintext after `wipe`

Found by a model tester. If `TIWA_HOME` held another file, the download completed after `wipe` had exited with code 0, and created state files again.

**Cause.** Only a missing state directory stopped a process that already had the keys.

**Fix.** `wipe` erases `identity` before it lists the other files. A vault checks `identity` after it creates a state file or a staging link, so one of the two always sees the other. It also checks during transfers and before the final rename. The check compares the salt, because a new `init` can follow the wipe. `wipe` truncates a partial file, which stops its decryption.

**Test.** `running_downloads_write_nothing_after_a_wipe`.

**Cost.** Two 17-byte reads for each state write, and one for each poll of a transfer.
