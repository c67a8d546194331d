# A device without guards showed its address to members that then got its requests

Found in a review of the threat model.

**Cause.** The search for the directory went on after a storage peer had accepted the connection and then stalled or reset it. Only the last 2 peers were avoided, since a committee needs its other 7.

**Fix.** The search lets only as many storage peers accept a connection as the device can still avoid, and those are avoided in preference to silent ones.

Waiting 60 s after a search that had reached more peers was rejected, since it would delay a check-in after an outage.

**Test.** `device_without_guards_sends_no_request_to_a_member_that_saw_its_address`.

**Cost.** While a device avoids 2 peers, it asks no storage peer for the directory. If its guards are gone and 2 storage addresses misbehave, it is unreachable for 60 s.

**Open.** A peer that notes the address without accepting the connection looks like a dead one, and so may not be avoided. Nor may a storage peer at a former guard's address.
