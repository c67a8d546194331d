# A damaged cache file blocked every check-in

Found by a model tester, who flipped one bit of `checkpoint`. `check-in` exited with code 1, so an unattended release would have fired.

**Cause.** `Vault::open` failed on that file. Likewise, a check-in failed with a truncated `index`, which another model tester found, and a damaged `avoided-peers` kept the checkpoint from being saved.

**Fix.** An unreadable checkpoint counts as absent, the command line warns of it, and the next save replaces it. A check-in without a readable index finds its releases in the release index, as a new device does.

**Test.** `check_in_needs_no_readable_index_and_replaces_a_damaged_checkpoint`.

**Cost.** As after deleting the file, the device cannot prove an earlier rollback, and loses its updated bootstrap peers. The page shows no warning. A damaged `settings` still stops every command, because it holds the proxy.
