# A thief's used invitations survived `replace-key`

**Found** by comparing the promises with those of the last release, in which replacing a group's key revoked all its invitations.

**Cause.** The guide had said that only unused invitations expire, and an [earlier fix](operator-command-faults.md) made the issuer accept every invitation that it had charged.
A thief could sign one for 4 billion records, use it once, and keep it.

**Fix.** That change is undone, and the guide is corrected. The two cannot be combined: the same key signed the thief's invitations and the users',
groups keep no list of theirs, and the ledger has no times.

**Test.** `replacement_of_a_group_key_voids_its_invitations_but_no_voucher` replaces the test of the earlier fix.

**Cost.** After `replace-key`, the group's users need new codes once the tokens on their devices are spent, as in the last release.
