# Guards that failed just before a deadline caused no grace period

**Found.** By a model's review of the grace period.

**Cause.** A member dated a guard's heartbeat by the tick that reported it, so one that had left the guard before the
deadline counted as proof of service after it.

**Fix.** A heartbeat counts as 500 ms old when it is reported.

**Test.** `heartbeat_that_left_its_guard_before_the_deadline_does_not_end_the_wait`.

**Cost.** Entry relays vote 500 ms later.

## Still open: guards that send heartbeats but serve no owner

A client now [leaves such a guard](guard-forwards-no-circuit.md), so this takes all 3 of an owner's guards. Members
receive the same messages whether those guards drop the owner's circuits or the owner is absent. A rule that waits in
the first case also waits in the second, in which the release must fire. The expected failure is
`guards_that_send_heartbeats_but_serve_no_owner_cause_a_grace_period`.
