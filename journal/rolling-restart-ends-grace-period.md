# A rolling restart ended the grace period

**Found.** By a model tester, on real processes. After an outage, the storage peers were restarted one at a time. A
check-in 90 s after the outage found the release fired.

**Cause.** The end of the grace period existed only in each process's memory. Once 7 members had restarted, they formed
a quorum.

**Fix.** In the first 8 s of a configuration, members report the end of their grace period to each other. Each adopts
the third latest. Three members can withhold the quorum anyway, so liars gain nothing, and the limit of 7 minutes of
service still applies.

**Rejected.** A stored end would not reach newcomers.

**Test.** `rolling_restart_keeps_the_grace_period`, `two_members_cannot_start_or_extend_a_grace_period`.

**Cost.** One new peer message, sent 5 times to each member after a handoff during a grace period.
