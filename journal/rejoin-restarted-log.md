# `peer rejoin` restarted the log from genesis

Found by a model tester. The missing erasure was a lead from reading.

## How it showed

To keep the original branch, 12 restored authorities ran `peer rejoin` and started while no peer of that branch was reachable. They made a new epoch 1, and records read as lost.

## Cause

The command deleted the directory log, so the peers could not be told from founders. For the same reason they did not attest that their stores were old, and the original branch recorded no rollback. Without one they also kept the configurations of the discarded branch, whose numbers the original branch uses again.

## Fix

The command replaces the log with a `Rejoin` record. Such a node does not vote until another peer has given it an epoch, attests the epochs that it skipped, and makes the shard host erase foreign configurations.

## Test

`rejoining_peers_wait_for_the_original_branch_and_erase_their_own`, in virtual time.

## Cost

A new record in the directory log. If every peer rejoins, the log never resumes. Nine authorities that rejoin within 10 minutes of an outage record a restore.
