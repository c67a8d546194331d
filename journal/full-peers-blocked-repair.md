# Full peers blocked a shard's repair

Found by two model testers.

## How it showed

Six volunteers with under 128 MiB free joined 14 peers. After each restart or departure of another peer, some shards had no handoff, and fell to 8, 7 and 6 serving members. The status was `healthy` until then.

## Cause

Placement ignored capacity. A full newcomer makes no offer, an activation can skip only 2 peers, and a handoff needs 7 offers. Full peers accumulate at the top ranks, because they are never seated.

## Fix

A peer states `SetStoreFull` in the directory. Placement then considers it only for the seats that it has. It can withdraw the statement a minute later, so that a store near its limit does not keep changing the targets.

A higher limit on skipped peers was not chosen: each skip costs 12 s, is repeated every 10 minutes, and lets faulty coordinators move more seats.

## Tests

`shard_is_repaired_although_5_candidates_have_full_stores` in the simulator, and `full_peer_keeps_its_seats_and_gets_further_ones_only_once_it_has_space` with consensus.

## Cost

A new statement and a new table, which is empty until a peer is full. Earlier builds cannot follow the log after one. Everyone learns when a peer became full, which dates one write to one of its shards. Peers that never report a full store get a larger share of new seats.
