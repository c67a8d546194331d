# `group revoke` missed former peers

Found by a model tester, as two bugs.

## How it showed

A peer left its group, and was admitted and then revoked by another. The command printed "Revoked.", but the peer kept its seats as a member of the first. And a group that had only its restored `group.key` could not revoke an offline peer, which later returned.

## Cause

The commands fetched a client's tables, which have no former peers. The log keeps a former peer in its group, and lets it return without a credential.

## Fix

`group admit`, `peers`, `designate`, `undesignate`, `revoke` and `peer join` fetch a peer's tables. They list former peers, and refuse a key of another group. For a peer that already has another group's credential, `revoke` names the group that can revoke it.

## Test

`guides_work_from_founding_to_departure_under_load`, after the volunteer has left.

## Cost

These commands need one reachable authority, and download the activations and former peers.
