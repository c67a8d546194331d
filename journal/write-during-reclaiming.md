# The only writer of a removed name got an unknown outcome

Found by a model tester: `put` exited with code 4 if the handoff that reclaimed the name's marker came between its staging and its commit.

**Cause.** A write that had signed a commit took the `Reclaimed` replies of the next configuration for rejections, after which the outcome is unknown.

**Fix.** It ends with `Reclaimed`, and the vault writes again, if 5 members answer so in the configuration right after its first commit. One of them is honest, and one handoff reclaims no marker that followed the commit. The commit was therefore not carried, and no read has returned it. Three replies, which suffice before a commit, could all be lies.

**Test.** `only_writer_gets_a_known_outcome_while_a_deletion_marker_is_reclaimed`. Its driver lost the result of an operation that a reply ended, and now polls once more.

**Cost.** None. A write that spans two handoffs after its commit still has an unknown outcome.
