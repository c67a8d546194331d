# Testing whole peers in virtual time

Recovery, rollbacks and a year's absence involve the daemon's drivers and the client library, which the simulator omits.
On real processes each such test takes minutes, and a year is impossible. The rejected options were reasoned about, not built.

| Option | Result |
|---|---|
| Extend the simulator | Rejected: it would duplicate the drivers, in which the faults were |
| Shorten the timeouts on real processes | Rejected: the tested constants would not be the released ones, and results would depend on CPU load |
| A network simulator under QUIC | Rejected: every cover cell would cost its encryption |
| **Tokio's paused clock, with a `Dialer` of in-memory streams** | Chosen. The daemon's tasks run unchanged on one thread |

Runs are not replayable, because the daemon and the client draw from the thread's generator. Seeding them would mean
passing a generator through every driver.

One pass therefore proves little. In 8 repeats, 3 tests that had passed failed 7, 3 and 3 times. The first was a real fault: `inbox` verified
feed pages against a directory from before a handoff. The others assumed which peer a client asks first.
