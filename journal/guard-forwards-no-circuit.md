# A guard that forwarded nothing was never replaced

**Found.** By a model's review of the overlay. It was reproduced only on the state machines.

**Cause.** The client left a guard only for silence, and a report of an overdue or failed circuit counted as a sign of
life.

**Fix.** Only a member's authenticated reply shows that a guard works. The client leaves a guard that delivers none
within 8 s after circuits to 7 destinations have failed. A guard could still forward just enough circuits that members
refuse each attempt's time, so a check-in also moves to a standby after 12 s, once no member has served
a request for 5 s.

**Failed attempt.** The first fix moved after 12 s in any case. A model tester found that 24 check-ins at 64 kbit/s then
kept dropping their own working connection, and did not end. `check_ins_that_queue_on_a_slow_link_keep_their_guard` covers that.

**Test.** `guard_that_forwards_no_circuit_has_a_deadline_and_one_with_two_dead_members_has_none`, and
`stalled_check_in_tries_a_standby_guard`.

**Cost.** While a committee is down, its clients alternate between their guard and a standby, which then also sees their
address.
