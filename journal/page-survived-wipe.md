# An unlocked page kept its keys after `wipe` and `init`

Found by a model tester. After `tiwa wipe --yes && tiwa init`, the page still showed the wiped owner's records, and damaged the new owner's `index`.

**Cause.** Its poll asked only whether any `identity` existed.

**Fix.** It asks `Vault::is_wiped`, which compares the salt of the identity that was unlocked. State writes make the [same check](download-survived-wipe.md).

**Test.** `vault_is_locked_if_a_new_state_follows_a_wipe`.

**Cost.** None.
