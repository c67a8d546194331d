# A rollback or an abandonment suspends releases

**Found** by a model's review of the documents. **This is open.**

**Cause.** After a detected rollback, members cannot know whether a lost write cancelled a release or checked in. They hold the same rows in both cases.
Firing would publish a cancelled release, which cannot be undone, so they wait for the owner. The release of an owner who never returns is then never sent.
A record that an abandonment leaves unconfirmed is in the same state.

No rule can keep both promises, since the members cannot tell the two histories apart.

**Test.** The expected failure `release_of_an_absent_owner_fires_after_a_detected_rollback`.
