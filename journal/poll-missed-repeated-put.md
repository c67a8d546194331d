# The page never listed a record whose `put` was repeated

Found by a model tester, with a `put` that first failed for lack of tokens.

**Cause.** The reuse marker was written in the background, its failure was discarded, and the repeat skipped it. A second cause showed in the code: a poll that read an entry before its record existed never read that record again.

**Fix.** A claim of a reused entry waits for the marker, in a repeat too. If the marker cannot be saved, the name gets a second entry at the end of the catalog, so the marker's shard cannot block a `put`. `has_new_names` also reads the records whose creation is incomplete.

**Tests.** `crates/tiwa/tests/virtual_time/new_names.rs` has one for each cause.

**Cost.** A new name that reuses an entry waits for one more write. Each poll reads one record for each `put` that was interrupted and never repeated. A record that was missed earlier appears after **Refresh**, or after the next reuse.
