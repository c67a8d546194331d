# `network status --group NAME --wait` succeeded while the group was down

Found by a model tester on real processes.

## How it showed

All 3 peers of a group were stopped, as if a new build did not start. After 15 s the command exited 0, which tells the next group to upgrade.

## Cause

The group's row counted only unremoved peers, and the log removes a silent peer. With no peer left, none was unreachable.

## Fix

A removed peer that is still an authority counts as unreachable, and the wait needs at least one peer. Counting every recently removed peer was rejected: volunteers leave all the time.

## Test

`group_without_peers_or_with_a_removed_authority_has_not_recovered`.

## Cost

The wait does not end while the group has a dead authority without a replacement. A removed peer whose seats and role have been taken over is not counted: `peer status --wait` shows it on its machine.
