# Votes of another branch stalled the log for good

Found by a model tester.

## How it showed

After a fork, the 9 restored authorities ran `peer rejoin` to keep the original branch. All 13 were reachable at its last epoch, but made no further one, also after a restart.

## Cause

Consensus messages named only the sender's epoch number. When the restored log passed the original one's last number, the forked authorities stored its precommits. They later returned them to the rejoined voters, whose own precommit for an unknown block made them vote nil in every round.

## Fix

Every envelope has the hash of the sender's epoch. A node drops consensus messages and catch-up replies that have its own epoch number and another hash. A first version checked only on arrival, and so missed the messages of later epochs, which a node defers until it reaches their number.

## Test

`rejoining_authority_is_not_bound_by_its_vote_on_another_branch`.

## Cost

32 bytes in each directory message. Votes that an earlier build has already stored stay, so a log that has already stalled in this way is not healed.

A precommit names only an epoch's number and hash, so its signer cannot tell it from a vote for a block that others have decided on its own branch. Ignoring it could fork the log.
The expected failure is `log_resumes_although_authorities_have_stored_votes_of_another_branch`.
