# A second restart, or a late authority, hid a restore

Found by a model tester who reviewed [the restore verdict](restore-without-fork.md). Another showed the late authority on real processes.

## How it showed

Restored authorities fetched their lost epochs, and 4 of them restarted before there was a quorum. Or 2 of 10 started 40 s late. No rollback was recorded, old versions were confirmed, and a cancelled release fired.

## Cause

The skipped epochs were only in the memory of a voter. And a verdict needed 9 of the current authorities, while only those of the outage may attest: the log replaces a late one within 15 s.

## Fix

Every node derives the ranges from its stored updates, and a checkpoint carries those that a recent or future outage can need. An authority of the outage attests even after its replacement, and the verdict needs a quorum of that set.

## Tests

`second_restart_of_restored_authorities_does_not_hide_the_restore` and `replaced_authority_attests_a_restore_after_the_others_have_restarted`. `repeated_restarts_with_intact_records_are_no_restore` guards against a false verdict.

## Cost

The directory log has a new kind of checkpoint, at which an earlier build would start from genesis. A replaced authority's key counts for this finding for 10 minutes.

## Still open

| Case | Why |
|---|---|
| The snapshot lacks under 2 epochs, so it is under 8 s old | No rule on the log can detect it. An intact voter of the last epoch may have crashed before storing it, and its log then equals the restored one. Only a write to the store shows the difference, and the writers hold that evidence: a device detects a version older than its cache |
| Under 9 authorities are restored | Four intact non-voters may have skipped the epoch, and 4 may lie, so fewer attestations would let liars close every shard after a crash. A member would have to learn that its own disk is old. [It now does](restored-members.md) if the snapshot is over 5 minutes old |
| Only stores are rolled back, on all members of a shard | The directory logs are intact, so no authority attests. [The members notice it](stores-rolled-back-alone.md) |
