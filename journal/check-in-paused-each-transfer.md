# One retrying check-in paused a `put` for 6 minutes

Found by a model tester. The promise is 3 minutes.

**Cause.** Each transfer timed its own pause, and a `put` runs up to 4: two checks of its chunks, the upload and a deletion.

**Fix.** A vault's transfers share the start of the pause. A check-in sets its lock file's modification time, so the next one gets a pause of its own.

**Test.** `all_transfers_of_a_vault_share_one_pause_for_each_check_in`.

**Cost.** After the first 3 minutes, a new transfer of the same process shares the link with that check-in.
