# A waiting spread paused every transfer

**Found.** By a model tester, on real processes. Beside `check-in --spread 6h`, the overwrite of a small directory took
544 s.

**Cause.** The check-in held the lock that pauses transfers during its whole wait, and each of the 3 transfers of that
command paused for 3 minutes.

**Fix.** With a spread, the check-in holds the lock only while it finds, postpones or reports releases.

**Test.** `waiting_spread_pauses_no_transfer`.

**Cost.** A transfer that fills the link can make a poll of the release index time out, which ends the spread early.
