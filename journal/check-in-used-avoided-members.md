# A check-in sent its requests to members that had seen the device's address

Found by a model's review. An [earlier fix](avoided-members-block-check-in.md) let `check-in`, `release set` and `release cancel` use avoided members after 3 s, so one peer could learn both the address and the record. Other commands still failed for a minute after a link outage if one member was down.

**Cause.** The search ran 2 attempts at once, and both were accepted when the link returned. Attempts that had timed out during the outage counted too. Two avoided members and a failed one leave no quorum.

**Fix.** No operation uses an avoided member. Instead, a link outage costs at most one:

- Storage peers are contacted one at a time, and by one of a process's clients at a time.
- A peer that did not accept is not avoided if the link itself had failed: no address responded, or a guard that had not accepted either answers after the search.
- While a device avoids a peer after such an outage, it contacts no second one.

**Rejected.** Telling accepted connections from failed ones is not enough alone, since both peers had accepted.

**Tests.** `check_in_uses_no_member_that_saw_the_address_although_two_others_are_down` and `every_command_succeeds_after_a_link_outage_with_one_member_down`.

**Cost.** The search of storage peers takes 5 s instead of 2.5 s for each silent address, and up to 80 s instead of 40 s. `avoided-peers` has a new field; the earlier format still loads.

**Open.** With 2 members down, avoiding a third blocks a check-in for up to 60 s: `check_in_succeeds_after_a_link_outage_with_two_members_down`. So does one member, if 2 processes of a device each reached a peer. Using the avoided member would break the promise again. A peer that notes the address without accepting can escape the avoidance: `member_that_refused_the_connection_of_a_device_gets_no_request`.
