# A write that raced a firing did not report it

**Found.** By a model tester, on real processes: 3 of 121 cancellations in the 2 s before a deadline exited with code 4 after 23 s, instead of 5.

**Cause.** A write believes a firing when 5 members report it. If 5 or 6 had staged the write just before they voted, they were never asked again.
The others were too few, and the write waited until it stalled. The tester's first guess, split votes, did not fit the timing.

**Fix.** After one report of a firing, the write asks the other members for the release's status, once a second for up to 10 s.
Without that limit, one false report would keep a stalled write alive.

**Test.** `write_that_most_members_staged_before_the_firing_reports_it` failed without the fix.

**Cost.** A member that falsely reports a firing adds 8 small requests a second to a write, for up to 10 s.
A write that splits the votes still exits with code 4, since its outcome is open until the next handoff.
