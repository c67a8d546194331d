# Handoffs made a peer report a missing link

Found by a model developer, in the lab's [list of what a cluster waits for](overload.md#what-an-unsettled-cluster-waits-for).

## Symptom

While handoffs ran, 1 or 2 of 64 peers reported a missing link at some samples, although every peer was reachable. `tiwa network status`, `tiwa peer status` and the metric `connected` read the same field.

## Cause

Each epoch that changed the directory's public hash cleared `is_connected`, until the overlay thread had applied that epoch. Every activation changes that hash, but none changes a link.

## Fix

Only a change of the listed peers, or of the peer's own membership, clears the field.

The first guess was a link that never reopens after a partition. In 6 runs of 64 peers, every link reopened while handoffs were still running.
Links do close when CPU time is very scarce: with 20 idle peers on 6 cores of a machine with a load average of 250, most peers lacked one. That is not fixed.

## Test

`epoch_that_changes_no_peer_reports_no_missing_link` fails without the fix.

## Cost

None.
