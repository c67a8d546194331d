# The only writer of a chunked record was told of a concurrent one, and lost its upload

Found by a model tester, who suspended a `put` after its last chunk for two handoffs. It also occurred under load.

**Cause.** The ledger marks an upload as published before the root is written, because a root that was saved, removed and reclaimed must not be written again. The mark stayed although the write had definitely failed.

**Fix.** A write that changed nothing reverts the mark. If members refused it because the record may have been reclaimed, the next attempt first checks every chunk, as a resumed upload does.

**Test.** `upload_that_is_suspended_for_two_handoffs_before_the_commit_of_its_root_is_saved`.

**Cost.** One more write of the ledger after such a failure. A process that is killed at that step, or whose commit has an unknown outcome, still starts again after two handoffs.
