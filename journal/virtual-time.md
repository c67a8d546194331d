# Testing whole peers in virtual time

Recovery, rollbacks and a year's absence involve the daemon's drivers and the client library, which the simulator omits.
On real processes each such test takes minutes, and a year is impossible. The rejected options were reasoned about, not built.

| Option | Result |
|---|---|
| Extend the simulator | Rejected: it would duplicate the drivers, in which the faults were |
| Shorten the timeouts on real processes | Rejected: the tested constants would not be the released ones, and results would depend on CPU load |
| A network simulator under QUIC | Rejected: every cover cell would cost its encryption |
| **Tokio's paused clock, with a `Dialer` of in-memory streams** | Chosen. The daemon's tasks run unchanged on one thread |

## Seeds

The daemon and the client draw from the thread's generator, and hash maps and `select!` have their own seeds. All come from `getrandom`.

| Option | Result |
|---|---|
| Pass a generator through every driver | Rejected: it misses hash maps and `select!` |
| Replace `getrandom` once for the whole test program | Rejected: Tokio mixes in a counter of the process, so a test would depend on the tests before it |
| **A preloaded `getrandom`, and one process for each test** | Chosen. No product code can be seeded |

`scripts/check-replay` tests it. In two runs of the suite with one seed, 93 of the 101 tests that finish a scenario had equal fingerprints.
The report of a check-in then still read the real clock, and files and feeds use blocking threads. Holding blocking threads until the runtime is idle was rejected, because an extraction waits for the runtime.

One seed proves little. In 8 repeats, 3 tests that had passed failed 7, 3 and 3 times. The first was a real fault: `inbox` verified
feed pages against a directory from before a handoff. The others assumed which peer a client asks first.
