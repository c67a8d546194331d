# A clean stop during a handoff left a shard unconfirmed

Found by a model tester on real processes, in the fix of `clean-stop.md`. All peers stopped with SIGTERM while handoffs were running, and 3
never returned. A shard with 6 intact members stayed unconfirmed.

## Cause

A stop sealed only the configurations that the process had served. The directory can activate another during the stop, or from its
stored votes after the restart. The next process installed that one like a member that had crashed.

## Fix

A stop also records, in each shard, the process's incarnation and the first configuration that it has not served. Only the seated
incarnation may serve, so any copy of the store with that row proves that the member acknowledged nothing there. A later process installs such a
configuration with a continuous seal.

Marking only the signed proposals, as the tester suggested, is not enough: peers stop at different times, and one can miss the proposal. It
now installs the manifest without shares, and deals its [fallback](seven-signer-handoff.md).

## Tests

`five_signers_confirm_records_after_a_clean_stop_during_their_activation` and `member_that_stopped_cleanly_before_the_proposal_counts_as_the_fifth`.
Members of `model/restart.rs` can now stop before the installation, and omitting the record is a planted defect.

## Cost

One new kind of row, written once for each shard at a stop. A shard that an earlier stop left unconfirmed has no such row, and still needs a seventh member.
