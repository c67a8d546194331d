# A suspended `put` blocked `check-in`, and the release fired

Found by a model tester, who stopped a `put` while it held `index.lock`.

**Cause.** Each cache update waited for that lock without a timeout, on the runtime's only thread.

**Fix.** The wait fails once the state directory has been unchanged for 5 s, and later updates fail at once until the lock is free. A check-in already continues without its caches, as on a full disk. A fixed timeout was rejected: many working writers on a slow disk could exceed it.

**Test.** `check_in_ends_while_another_process_holds_the_index_lock`.

**Cost.** Such a check-in takes 5 s longer. A sync of over 5 s failed concurrent commands, until a [later fix](slow-sync-failed-other-commands.md).
