# Split votes waited for the directory

**Found.** By a model's review of the documents. Four members voted, the other 5 stored a check-in that was therefore
not saved, and the release never fired while the directory was stalled.

**Cause.** A member voted once in each configuration, and only a handoff, which needs the directory, cleared the vote.

**Fix.** A member votes again for the same version with a higher check-in, once that deadline has passed. It has signed
no receipt since its first vote, so each certificate still excludes a later saved check-in, and two certificates name
the same header.

**Test.** `split_votes_fire_within_10_minutes_while_the_directory_is_stalled`,
`second_vote_waits_for_the_deadline_of_the_unsaved_check_in`.

**Cost.** None.

## Two cases must wait

**Three or more members have restarted.** The others are no quorum, so a restarted member would have to vote. Only the
directory shows that a process is the member's only one. Without it, compare two runs in which members 1 to 3 restart:

| Run | Before | Required |
|---|---|---|
| A | The owner is absent | Fire |
| B | Members 1 to 3 run as copies, while their first processes still serve. Those, and 4 liars, sign receipts for a check-in that the 2 other members miss | Do not fire |

The copies, the liars and the 2 others can send the same messages in both runs, so no rule fires in A and not in B.

**A write has split the votes.** Members 1 to 4 have voted for version 1, and 5 to 9 report that they hold only a later
version 2. If 4 of those lie, they may also have voted for version 1, whose certificate then exists. A second vote of
members 1 to 4, for version 2, would certify two contents. If instead 1 to 4 lie, version 2 may be saved, and a vote for
version 1 would fire a replaced release. Only a handoff's seals and manifest choose one of the two for all members.

A wrong firing cannot be undone, so both cases wait. Every 2 minutes of a stall, each member logs the shards and the
number of the releases that are over 5 minutes late. The tests are
`release_that_waits_for_the_directory_is_counted_until_it_fires` and the expected failure
`release_fires_within_10_minutes_after_restarts_while_the_directory_is_stalled`.
