# Awaited members that returned with new IDs never dealt

Found by a model tester on real processes. Three members were absent after a crash, and returned with intact stores after 136 other
departures. Their shards stayed unconfirmed.

## Cause

The directory had dropped them from its list of former peers, so each got a new ID. Manifests name awaited members by their old IDs.
Their status requests therefore started no handoff, requests for seals and fragments went nowhere, and no offer had a key for them.

## Fix

Members resolve a seat to its present ID by its identity key. Offers keep the old IDs, so that they do not depend on the epoch, and the
dealer stores its old ID once 5 members have stated it in their status replies.

The first version read that ID from the dealer's stored manifest. A model tester saw that an erasure usually removes the manifest first,
and that such a member would then start a handoff after every serving period, without ever dealing.

Letting the coordinator name the old ID was rejected. A faulty one could name an accomplice's, whose key a complaint then reveals.

## Test

`awaited_member_deals_after_it_has_returned_with_a_new_peer_id`. Its first version failed with the fix too, because the 128 visitors had
used up the join rate, and the member was never admitted.

## Cost

One new kind of row, and one more field in a status reply.
