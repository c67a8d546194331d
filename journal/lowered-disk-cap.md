# A lowered `max_disk` stopped the peer at each start

**Found** by a model tester, who lowered the cap below the store's size. The peer exited within 2 s, and so could not leave either.

**Cause.** SQLite's page limit became the current size, which left no page for the restart's handoff.

**Fix.** A database above its limit is critical, and gets the 8% that this level keeps for seals, check-ins and deletions.

**Test.** `store_above_a_lowered_cap_is_critical_and_takes_the_writes_of_a_handoff`.

**A second bug,** found in a review: each start granted another 8%. The store now keeps that limit in `size-limit` until it is below its cap.
`store_above_a_lowered_cap_gets_no_further_space_at_a_restart` shows it.

**Cost.** Such a store can grow by 9%, once. One that has used up that space fails its writes, like any store at its cap. The store has a new file.
