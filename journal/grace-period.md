# Grace period

**Problem.** After all peers were paused for 55 s, a due release fired at once. The grace period started only when
the directory advanced again, and members voted before that. A second outage, an outage under 30 s and a loss of
all guards gave no grace either.

The options were compared by reasoning. Only the chosen one was built.

| Option | Result |
|---|---|
| No vote while the directory is stalled | Breaks P4, since owners can reach a committee without the directory. |
| One grace period for each deadline, as before | 5 s of service between two outages uses it up. |
| A new grace period whenever a quorum gathers during a stall | Members renew at different times, and two groups can alternate past 10 minutes. |
| **Observe every tick before acting; renew after each outage; stop after 7 minutes of service** | Chosen. Endless short outages, or one tick in 5 s, delay a release by 6 to 8 minutes in unit tests. |

The cost is that a release fires 2 minutes late while the directory is stalled.
