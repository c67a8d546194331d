# A removed record with a release read as lost, and honest members were named as faulty

Found by a model tester. With 4 of 20 peers down, `rm` deleted records but could not write their catalog entries. Three handoffs later, another device read them as `lost`, and failed every check-in.

| Cause | Fix |
|---|---|
| An absent record with an unchanged entry is the sign of a rollback, and handoffs had reclaimed the deletion marker | Unless the entry is known to be invalidated, the marker is permanent. A repeated `rm` invalidates the entry first, and then writes an ordinary marker |
| `rm` waited only 3 s for the entry, however distant the deadline | It waits for 1% of the time until the deadline, from 3 to 60 s |
| A check-in on an absent record gets `TokenRequired` from every member, which counted as a fault | It does not if the client had no admission |

**Rejected.** Cancelling the release first, and deleting only after the entry is written, would never leave a listed name. But a cancellation transfers the record twice, so on a slow link the release could fire.

**Tests.** `removed_release_whose_entry_is_unchanged_is_not_lost_after_two_handoffs`, `interrupted_removal_of_a_release_over_a_slow_link_leaves_no_listed_name` and `check_in_on_an_absent_record_names_no_member_as_faulty`.

**Cost.** Such a marker keeps its slot until the name is written again. While the entry is unavailable, `rm` cancels a release up to 60 s later.

**Open.** If the entry is not written in time and `rm` is not repeated, another device's `ls` shows the name until that device reads the record: `interrupted_removal_of_a_release_near_its_deadline_leaves_no_listed_name`. A record whose marker is already reclaimed cannot be told from a rollback; `rm` on any device corrects it.
