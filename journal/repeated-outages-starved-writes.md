# A write never ended on a link that dropped every minute

Found by a model tester. With 30 s down and 45 s up, an upload saved no chunk in 7 minutes.

**Cause.** A storage peer accepts the search's connection when an outage ends, so a write waits 60 s to reach all 9 members. It woke during the next outage, searched again, and started the next period.

**Fix.** After that wait, a write probes only its known guards until one accepts. It searches again after 5 minutes.

**Rejected.** Waiting only once would save with 8 members. Stopping every search after a link outage would delay a check-in whose guards have really left.

**Test.** `write_is_saved_on_a_link_whose_uptime_is_shorter_than_the_avoidance`.

**Cost.** One connection after each such wait. If the link or all guards stay down, that write is refused up to 5 minutes later. An outage that interrupts a transfer still costs it 60 s and the outage that follows.
