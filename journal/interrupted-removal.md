# An interrupted `rm` left its name listed

Found by a model tester, as the rest of [removed names](removed-names.md).

**Cause.** `rm` first raises the base version in the name's catalog entry, which makes other devices read the record. It skipped that write for a record with a release, gave up on it after 10 s, and ignored a conflict with an entry that another device had replaced. While 2 members were avoided, the write always waited longer than that.

**Fix.** The write waits for no avoided member, and follows a conflict to the current entry. If an outage stops it, `rm` fails before the deletion. A record with a release waits for it too, but for only 3 s.

**Tests.** `interrupted_removal_of_a_release_leaves_no_listed_name` and `interrupted_removal_after_a_link_outage_leaves_no_listed_name`.

**Cost.** `rm` of a record without a release needs the entry's shard. It exited with code 4 in that case before, but had removed the content. `rm` cancels a release up to 3 s later; `release cancel` does not wait.

A [later fix](removed-release-read-as-lost.md) lengthened that wait, and covers its timeout.
