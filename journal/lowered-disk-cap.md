# A lowered `max_disk` stopped the peer at each start

**Found** by a model tester, who lowered the cap below the store's size. The peer exited within 2 s, and so could not leave either.

**Cause.** SQLite's page limit became the current size, which left no page for the restart's handoff.

**Fix.** A database above its limit is critical, and gets the 8% that this level keeps for seals, check-ins and deletions.

**Test.** `store_above_a_lowered_cap_is_critical_and_takes_the_writes_of_a_handoff`.

**Cost.** Such a store can grow by 9% at each start.
