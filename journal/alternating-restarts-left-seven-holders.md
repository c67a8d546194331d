# Two members that restarted in turn left writes with 7 holders

**Found.** By a model tester, on real processes. After 8 alternating restarts, 2 failures and a departure left 4 of 8 saved records with 4 shares.

**Cause.** An [earlier fix](deferred-restarts-left-seven-holders.md) defers a repeated restart only while 8 members serve, but counted every live member as serving.
The history of restarts is in memory. The member that had restarted before did not know it, sealed at once, and so left 7 serving for up to 160 s.

**Fix.** A member that requests a handoff counts as sealed, if another member's restart is being deferred or if it has restarted recently itself.

**Rejected.** Letting any 2 requests end the serving period would let 2 liars force handoffs without pause.

**Test.** `members_that_restart_in_turn_leave_8_serving` failed without the fix, at the sixth restart.

**Cost.** Two members that restart in turn cause a handoff at each restart. So do one restarting member and one liar.
