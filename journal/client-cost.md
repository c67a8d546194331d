# A client's cost at 4,000 peers

**Problem.** In the [second full-size run](relay-core-at-4000-peers.md#the-second-run), the 1,200 clients of some machines fell behind and stayed behind. The guess was that each verifies every epoch.
[Earlier timings](compact-view.md#a-clients-time) had given 3.6 ms an operation, but they had no link, no session and no handoff storm.

## What the run's samples showed

- On the collapsed machines that were examined, the load generator got 0.4 to 1.2 cores. Operations started, and then most had no reply, no failure and no overdue circuit for 20 s. Their circuits had evidently not left.
- 133 of 245 machines began their load over 10 s late, and then issued all overdue operations at once. That delay also counted as waiting for the directory.
- **A wrong guess:** the lab's clients shared the delay of 60 to 90 s that follows an exposure, and the slowest waits were about that long. But the waits had no peak there. The clients now share nothing anyway.

## The limit

| An operation after 37 s | ms |
|---|---|
| One certificate, and hashing 1.1 MB | 0.7 |
| One more update while it runs | 0.5 |
| 36 key encapsulations for 9 circuits | 1.6 |
| 37 pushes or heartbeats, at about 20 µs for two datagrams | 0.7 |

That is 3.5 ms, or 0.11 of a core for 32 operations a second (computed).

## Method

`measure_clients` runs real clients on one thread, over QUIC on loopback, against the [churn model](compact-view.md#method) with 2.3 epochs a second. Its guards have the real subscriptions, and answer every circuit
after 600 ms as a member without the record. A *storm* is 1.4 departures and joins a second, or a computed 200 activations an epoch. The machine ran 3 to 6 times as many threads as it has cores, so
the CPU times are high, and differences under a quarter mean little. Each figure is of one run.

## Each change

CPU time of 1,200 clients, in ms a second, with 32 reads a second unless idle:

| Build | Idle | Planned churn | Storm | Reads answered in the storm's second 38 s, of 1,216 |
|---|---|---|---|---|
| That of the full-size run | 154 | 462 | 983, the whole thread | 25, and none a minute later |
| Exceptions as masks in a flat array | 169 | 405 | 651 | 1,189 |
| Also a push every 2 s, undecoded until it is needed | 99 | 319 | 462 | 1,216 |
| Also the [guard's probes](guard-failover.md), a backlog verified once, and a yield every 16 circuits | 141 | 342 | 542 | 1,216 |
| Also a heartbeat between pushes, on a busier machine | 156 | 398 | 575 | 1,218 |

**The guess was half right.** Signatures took 6% of the time. In a storm the largest cost was the table of exceptions, in which each row had its own allocation, and each update cloned and freed hundreds of chunks.
Once operations were late, all clients had one open, and each then verified every push.

The probes undid the gain of the rarer pushes. A client probes after 1.25 s of silence, so idle clients had 3,100 datagrams a second, against 1,200 without probes and 2,500 with the heartbeat.
Probing after 2.25 s would regain that, and find a failed guard 1 s later.

**A slow log.** With an epoch every 8 s, the clients opened 13 connections a second to standbys, because their views were over 5 s old. The limit now follows the signed intervals. That gave 0.3 a second, once each client had verified one slow update.

## What remains

- **The cost still grows with the epochs.** A read takes 7 ms after 10 s, and 13 ms after 2 minutes. After 2 minutes of a storm, 60 reads a second saturated the thread. In a storm half of the session's time is the update, and a quarter of that the unpacking of bits. A guard that sent one merged update would need a round trip.
- **Beyond its capacity the thread still collapses.** With half a core, the first build failed at the planned churn. The last one carried that and the first 30 s of a storm, and then fell behind. It answered only 81 reads in the second 30 s after the load had fallen to a third. A machine with 1,200 clients needs a whole core.
- The reads are of absent records, so they omit the verification of shares and pieces.
