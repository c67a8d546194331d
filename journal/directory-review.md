# Review of the directory and the overlay

Model-reviewed, by a model that wrote none of the code. Every finding comes from reading the code and
Malachite's driver, vote keeper and state machine. No attack was run on real processes, and the new
tests were not run on the code before its fix. Only the use of rustls and hpke was read, not their source.

## Faults

| Fault | Change |
|---|---|
| A guard withholds epochs and sends them one by one during an operation. The client restarts at the epoch that activates its shard, and retries at each epoch that rotates a member's key. One operation reveals the shard. | `UpdatePacer`: updates may lead the client's clock by 10 s. A guard that exceeds this, or closes a connection within 60 s, is replaced by a standby. This limits the leak and does not remove it. |
| A seal demand reached the driver once. A restarted member that got it before its announcement never answered, and was removed and suspended. | The demand repeats every 2 s until it is answered. |
| Any key could claim an epoch and send a forged download slowly, for 17 minutes or more. The receiver fetched nothing else meanwhile. Authorities get no flooded epochs, so each that missed a decision stayed behind, and 5 stop the log. | Fetches continue during a download, and a download ends after 120 s, as an honest upload does. |
| A guard that sent only heartbeats blocked a connecting client for ever. | The first update has a timeout of 120 s. It has no test. |

The seal test expected exactly one demand in 5 s. It now expects exactly three, and none after the
answer. The first guess of two was a miscount.

Options for the first fault that were rejected, by reasoning:

- Restart every operation at every epoch: at 3 epochs a second none would finish.
- Adopt epochs only on the 250 ms retry schedule: an operation of 20 s still gives 80 observations.
- Reject an epoch by the wall clock: a client with a wrong clock could not connect.

The complete fix is a proof of freshness that does not come from the guard: a member returns the
current configuration with the directory's proof, inside a reply of the usual size.

## Open

- The leaks under "What a guard can still infer" in `docs/overlay.md`, and the limits in `docs/directory.md`.
- A guard that reports every circuit as overdue or expired is never replaced by a standby.
- Each new connection can ask for a whole snapshot, which the overlay thread encodes. A guard's memory,
  permits and circuits are [now bounded](guard-exhaustion.md).
- A relay does not limit the rate of a neighbour's frames.

No fork, accepted invalid entry, reachable panic, deadlock or logged client address was found.

## The two replaced tests

**Wiped authorities: right, and as strict as is attainable.** The original required 8 wiped authorities
to respect votes that no reachable peer held, which only stopping the log could satisfy. Seven is the
most that the new scenario allows: 8 visible precommits and the receiver's own would decide the epoch.
The case of 4 excuses equivocation only by the wiped ones, and the case of 12 shows that the scenario
can fork. A wiped authority therefore counts as faulty for that epoch even after its catch-up.

**Restart after a checkpoint: right.** The log has at least two records after the first epoch, and only a
checkpoint reduces it to one, so the test always restores a checkpoint and later updates. The original
is in neither the history nor the journal, so its strictness could not be compared.
