# Avoided members blocked a check-in

**Found.** By a model tester, on real processes. With one member down, a 17 s outage of the owner's link blocked its
check-in for a further 62 s, past the deadline.

**Cause.** During the outage the client contacted 2 storage peers, and then sent them no request for 60 s. That leaves a
quorum only if the other 7 members work.

**Fix.** The operations of `check-in`, `release set` and `release cancel` used every member once they had run for 3 s.

**Rejected.** Counting the members that the directory lists as unreachable would miss one that has just failed, or that
is listed but drops requests.

**Test.** `every_command_succeeds_after_a_link_outage_with_one_member_down`.

**Cost.** An avoided member could learn both the address and the record, so [another fix](check-in-used-avoided-members.md) replaced this one.
