# Measuring where the time goes, without recording requests in the product

## Problem

The first runs at 4,000 peers collapsed, and their reports could not say why. They had only end-to-end latencies, and a host wrote
those once its last operation had ended, which in a collapse never happened. A throwaway patch with global histograms found the causes,
but it touched 11 product files, read the system clock inside `tiwa-protocol`, and was switched on by an environment variable. A peer
that any operator can make record the timing of requests is a tool for traffic analysis.

## Options

| Option | For | Against |
|---|---|---|
| Metrics in the product, on its monitoring port | Operators could use them | Per-request timing in every peer. Rejected for privacy |
| A Cargo feature | No code in the product's binary | Features unify in a workspace build, so `tiwa` would get it too, or the lab would measure another build |
| An observer passed to every state machine | No global state | Plumbing through the relay, its queues, the link loop and the store, while all four were being rewritten |
| A sink that only the lab's executable installs (chosen) | One line at each measurement point. The sink owns the clock, so the protocol still has none | One global, and one atomic load a point in the product |

The waits of a circuit at its entry relay and at its member needed no new point: the lab derives them from the events that the privacy
measurements already observe. The client reports three steps to an observer on a clone of `Client`, so concurrent operations of one user
stay apart. The same sink emulates a slow disk, by sleeping where the store reports a commit. That delays no other sync, such as those
of the directory's log.

## Decisions within it

- **Planned circuits** are an operation's first batch, plus a write's 9 commits. Counting distinct requests would hide the hedges that ask
  another member for another piece.
- **Steps are means over a band of ranks,** the 45th to 55th percentile and the slowest 1%. Percentiles of each step do not add up to a latency.
- **An operation is recorded when it arrives,** and counts as refused until it ends. Recording it at its end makes a collapse look healthy,
  since only the quick operations are seen.
- **A peer's role is taken from the directory each second,** not from its start, because standbys become relays and peers become guards.
- **A stalled peer is stopped from outside.** A peer could stop itself and be resumed by its own timer, but that timer would also end a `pause` fault.
- **A class's bandwidth is shared by all its connections.** The `slow` fault limits each one, which would give a leaf 4 times its rate.

## Cost

In a run of 20 peers on a machine with a load average of 150, the thread that writes a peer's probes used under 0.05% of a core. The cost
on the link thread, a mutex and a map update for each cell and frame, was not isolated. It is part of every figure that the lab reports.
