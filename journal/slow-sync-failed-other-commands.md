# A slow sync failed the other commands of a device

Found by a model tester's reading of an [earlier fix](suspended-put-blocked-check-in.md), and reproduced in a unit test.

**Cause.** A holder of `index.lock` whose sync took over 5 s looked like a suspended one.

**Fix.** A thread of the holder updates the lock file's modification time every second, for up to 30 s. A suspension stops that thread too.

**Test.** `update_waits_for_a_running_writer_whose_sync_is_slow`.

**Cost.** One short-lived thread for each state write. A holder whose disk hangs delays a check-in by 35 s instead of 5 s, and a sync of over 35 s still fails other commands.
