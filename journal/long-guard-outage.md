# A long outage of the guards ended its grace period early

**Found.** By a model tester, on real processes. The guards lost UDP from 160 s before a deadline until 15 s after it,
and the release fired while `check-in` was retrying.

**Cause.** A member counted the guards' silence for only 26 s, and then relied on the directory, whose probes use TCP.

**Fix.** The outage lasts for as long as a member hears no guard although it is an entry relay of 3 active ones, or of
all. One faulty guard therefore cannot stop its entry relays from voting. Such a member asks the other members every 2 s, and there is no outage
while one of them hears a guard.

**Failed attempt.** The first fix did not ask. A model tester found that 3 members that lost only their entry links then
held a release for ever, although owners reached the committee through other relays.

**Test.** `long_silence_of_all_guards_ends_with_a_grace_period_and_that_of_one_delays_nothing`,
`members_that_hear_no_guard_vote_if_another_member_hears_one`.

**Cost.** Two new peer messages. A committee whose 9 members all hear no guard holds its releases until one does, and one
lying member can end the outage for the others. A member that
restarts during the outage, or that is an entry relay of under 3 guards, still relies on the directory.
