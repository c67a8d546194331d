# `check-in --spread` waited past a deadline

Found by a model tester. With a slow device clock, the command was still waiting when its release fired. The manual described a second case: a deadline that another device had brought forward.

**Cause.** The delays came from the cache and the device's clock, and were never revised. That included the default delays of up to 30 s.

**Fix.** `CheckInSchedule` shortens the delays while they run.

- A random committee's time limits each remaining time.
- `release set` saves a shorter interval in the release index before it saves the release. A check-in reads that index anyway, and treats such a release as due now. A check-in that finds an interval below the indexed one corrects the index, which covers releases that earlier versions shortened.
- If the time or the index has not arrived 10 s after connecting, nothing is delayed further.

Reading each release's header first would be simpler, but those simultaneous requests are what a spread avoids. A release that is shortened after a spread has read the index is not noticed: the two commands are concurrent, and the deadline is the one that `release set` showed.

**Tests.** `spread_ends_before_the_deadline_with_a_slow_device_clock` and `spread_ends_before_a_deadline_that_another_device_shortened`.

**Cost.** A check-in with any delay sends one more status query. Shortening a release needs a write of the index, so it fails while that committee is unavailable. A guard that delays replies by 10 s can remove the spread.
