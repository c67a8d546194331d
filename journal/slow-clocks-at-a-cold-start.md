# Slow clocks at a cold start needed a manual reset

**Found.** By a model's review of the documents. Nine authorities started an hour slow, and network time stayed an hour
behind after their clocks were corrected.

**Cause.** Network time followed no forward step, because a wrong one fires releases early.

**Fix.** An authority keeps the wall clocks that were ahead in its cold start. Within 24 hours it steps forward to one
of them once every authority that answers, and at least 9, agrees with it.

**Test.** `network_time_recovers_once_the_slow_clocks_of_a_cold_start_are_corrected`,
`fast_minority_of_a_cold_start_is_followed_only_if_all_clocks_confirm_it`.

**Cost.** If some clocks were fast at a cold start and all others take the same error within a day, time steps ahead, as
it would have at that start. If every clock was slow, a reset is still needed.

## Cases that no rule can repair

In each row the authorities read the same clocks and messages in both runs, and the runs need different times.

| Run | Run with the same observations | Choice |
|---|---|---|
| All machines are paused for an hour, and no kernel counts it | All wall clocks wrongly step an hour ahead, as in `wall_clock_steps_do_not_move_the_time_and_are_reported` | Stay behind. A late release can still fire, and an early one cannot be undone |
| All clocks are an hour slow at a cold start, and are then corrected | They are right at the start, and then wrongly step ahead | The same |
| The outage took 2 hours, and 9 clocks are an hour fast | It took 3 hours, and 4 clocks are slow or lie, as in `cold_start_tolerates_eight_fast_or_four_slow_clocks` | Follow the 9. Otherwise 4 faulty authorities could delay every release without limit |

A peer whose wall clock differs from network time by 10 s says so in its log, status and metrics.
