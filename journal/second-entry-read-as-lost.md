# A removed name read as lost if two devices had created it at once

Found by a model tester, who killed `rm` after its deletion. Three handoffs later, `get` on the other device exited with kind `lost`.

**Cause.** Each creator had saved a catalog entry, and `rm` invalidates only those that it has cached before it deletes. The other device compared only the name's last entry, and took an absent record with an unchanged entry for a rollback.

**Fix.** A change of any of the name's entries shows the removal, and so does one that is already cached as invalidated. That also heals names in this state. If the device has not cached the invalidated entry, its next `ls` does.

**Rejected.** Reading the whole catalog before each deletion would delay the cancellation of a release.

**Test.** `interrupted_removal_that_misses_a_second_entry_does_not_make_the_name_lost`.

**Cost.** One read for each further entry of a name that seems rolled back.
