# A long outage of the guards ended its grace period early

**Found.** By a model tester, on real processes. The guards lost UDP from 160 s before a deadline until 15 s after it,
and the release fired while `check-in` was retrying.

**Cause.** A member counted the guards' silence for only 26 s, and then relied on the directory, whose probes use TCP.

**Fix.** The outage lasts for as long as a member hears no guard although it is an entry relay of 3 active ones, or of
all. One faulty guard therefore cannot stop its entry relays from voting.

**Test.** `long_silence_of_all_guards_ends_with_a_grace_period_and_that_of_one_delays_nothing`.

**Cost.** Three members that are cut off from all their guards hold a release until they hear one. A member that
restarts during the outage, or that is an entry relay of under 3 guards, still relies on the directory.
