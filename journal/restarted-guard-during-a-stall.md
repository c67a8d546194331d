# A guard that restarted during a stall served no client

**Found** by a model tester. With 5 authorities down, a restart of the 3 guards blocked every read and check-in until the log resumed.

**Cause.** A process had no role and no links until an epoch announced it.

**Fix.** A guard holds no seat and opens no onion layer, so it needs no new incarnation. After 5 s without an announcement, a process that its
directory lists as an active guard opens that guard's links, and serves clients and feeds. Entry relays accept those links only if their own
directories assign them, so a stale listing serves nobody. A forked peer does not do this. Neither does a guard that is listed as silent,
because clients avoid it, and its heartbeats would prevent a grace period.

**Test.** `guards_that_restart_during_a_stall_serve_clients`.

**Cost.** Such a guard is back after 5 to 6 s, and `peer status` still says `joining`.
