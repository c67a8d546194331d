# Pushing the directory to active clients

**Problem.** A guard sent updates only with a batch of circuits, and told an idle client once that it had fallen behind. At 4,000 peers the
directory changes several times a second, so three reads in four first waited a round trip: 98 ms of a typical 1,212 ms at 320 peers, and 167 ms at
4,000. A guard could also withhold the notice, and then watch whether the operation restarted.

**Limit.** No wait at all, if the client already has the epoch. An update cannot be shorter than its header and 9 signatures, which take 790 bytes.

## Options

A user starts an operation every 37 s at peak. Bytes are measured on the [churn model](compact-view.md#method), and shares are computed for Poisson arrivals.

| Option | Operations that wait | Bytes for each operation | Why not |
|---|---|---|---|
| Fetch at the start, whole rows (before) | 75% (measured) | 58,654 | The wait |
| Fetch at the start, packed rows | The same | 11,205 | The wait |
| Start at once, and fetch alongside | None | 11,205 | A newcomer is not asked, so a guard that drops 2 circuits sees whether the shard changed. A model named 40% of shards after 100 reads with views of 2 minutes |
| Push to every connected client | None | 50,000 | 3.5 GB a month for a device that is always connected |
| **Push for 2 minutes after an operation** | 4% | 48,000 | Chosen |

So pushing gives back most of the bytes that packing saved: a push has 1,349 bytes on average, of which 59% is the certificate and header. A guard with 600
users sends 6.5 Mbit/s of them. It encodes each push once, in 0.1 ms. A cover read must look like an operation, so it starts a period too, and an idle
connected device gets pushes a third of the time: 1.2 GB a month at 4,000 peers. That is the main cost. Sending the certificate only with every fifth push
would halve it, but operations would then start with views of up to 5 s.

On 320 real peers at peak, a typical read waited 3.7 ms for the directory instead of 98 ms. The slowest 1% waited 142 ms instead of 173 ms, still with the bug below. That is one run each, and the second also had the relay core.

In virtual time, `client_waits_for_an_update_only_after_2_idle_minutes` shows a wait of zero after 3, 40 and 118 idle seconds, and of one round trip after 200.

## Verifying late

The header covers the whole state, so the client applies the rows of all pending pushes and verifies only the last. For 36 pushes that took
2.7 ms instead of 27.1 ms. It verifies earlier only around a change of the authorities, because trust in a new set must start from a verified state.
While an operation runs, each push is verified on arrival.

**A bug that this caused.** The pacer, which limits how fast a guard may advance the log, first counted from the time of verification. After 130 idle seconds it saw the old pushes
and then the new update arrive at once, and the client left its guard. The test's idle time of 130.5 s hit that in a fifth of its runs. The pacer now counts from arrival.

## The age of a view

The device's wall clock is often wrong by more than 5 s, so the client compares signed times with its monotonic clock. Measuring from the last arrival
would let a guard fall behind by 4 s with every epoch. The client therefore keeps the lag of each epoch behind the best earlier one, less 0.1% for drift.

**A wrong guess.** The first version measured the age at the time of the operation's request, so that a slow link with a backlog would not ask a standby.
A test with a guard that fell behind by one second at a time showed the flaw: a guard that is a constant 7 s behind only has to keep the client waiting for 2 s,
and up to 25 s pass with long messages. The age is now taken when the operation starts.

**Asking a standby** uses a bootstrap link, so that a real stall moves nobody to another guard. It costs privacy: during a stall, or behind a
backlog of over 20 s, the first standby sees the address of every active client, once a minute. The first operation in that minute waits about 2.3 s.

**Also changed.** An operation that was waiting for an update used to start when its guard closed the connection, with the old view. It now waits for the next guard.

## What it costs elsewhere

- An operation that meets a handoff learns of the activation up to 1 s later, since clients with open circuits used to get every epoch. Its restart
  points to the shards of a whole second instead of half a second.
- A view at the start of an operation is up to 1 s older than before. With a row lasting 33 minutes, that restarts a computed 0.025% more operations.
- Devices now also receive idle epochs, so they hold the proof of a rollback more often. Three tests that needed a device without one now end it without storing its epochs.

## The guard's cost

Connections from many addresses could make a guard encode snapshots without a limit, on the thread that forwards circuits. A snapshot takes 4.3 ms.
All clients that are far behind now share 12 MiB/s, or about 20 snapshots a second and a tenth of a core, and one tick encodes one. Recent clients are not affected.
Bootstrap links have the same limit. A cache of encoded snapshots was not needed for that, and resumed downloads, which all differ, could not use it.
