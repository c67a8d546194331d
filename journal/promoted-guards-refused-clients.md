# Promoted guards refused every client

Found by a model tester.

## How it showed

While some shards were unconfirmed, the 3 guards left one at a time. Every command then exited with code 4, and releases in healthy shards fired.

## Cause

The directory makes a peer a guard once it has no seat, but the peer accepted clients only once its store was empty. A former member of an unconfirmed shard keeps that configuration until the absent members return.

## Fix

A new guard waits at most 30 s for its store to be empty. It has no seat, so it still sees no request for a record.

Promoting only peers with an empty store was not chosen: in a small network every storage peer holds such a shard, so no guard could be replaced.

## Test

`guard_that_must_keep_rows_of_a_blocked_shard_accepts_clients`, in virtual time.

## Cost

A guard's disk can hold old shares, one of each such record, while it serves clients.
