# Avoided members blocked a check-in

**Found.** By a model tester, on real processes. With one member down, a 17 s outage of the owner's link blocked its
check-in for a further 62 s, past the deadline.

**Cause.** During the outage the client contacted 2 storage peers, and then sent them no request for 60 s. That leaves a
quorum only if the other 7 members work.

**Fix.** The operations of `check-in`, `release set` and `release cancel` use every member once they have run for 3 s.

**Rejected.** Counting the members that the directory lists as unreachable would miss one that has just failed, or that
is listed but drops requests.

**Test.** `check_in_and_cancellation_use_the_avoided_members_if_another_is_down`.

**Cost.** Within those 60 s, an avoided member can learn both the address and the record of such an operation. Other
commands keep the avoidance, and can exit with code 4 until it ends.
