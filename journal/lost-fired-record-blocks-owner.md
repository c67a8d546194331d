# A lost fired record was unavailable for ever

Found by a model tester. After `abandon-shards`, `get`, `ls --long`, `rm` and `check-in` all failed as `unavailable` for the owner of a fired record.

**Cause.** The manifest carried the firing without a surviving version. Members took that for a firing in progress, and refused every request.

**Fix.** Reads report the loss. Writes, check-ins and status queries report the firing, with the commit that the manifest carries. The device records it on its cached release, so `check-in` exits with code 5 once.

**Test.** `lost_fired_record_is_fired_for_its_owner_and_lost_for_its_recipient`.

**Cost.** A device that never cached the release cannot remember its firing. It prints `fired`, and exits with code 0 if it saved another release.
