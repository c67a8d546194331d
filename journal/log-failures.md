# A failing log stopped the peer

**Found** by model testers. With the log on a full disk, a peer exited at every start. With a blocked reader it hung, and
ignored SIGTERM.

**Cause.** `eprintln!` panics after a write error, and every thread wrote to standard error itself. The same dependence
existed in the final error message, the panic hook, the first status write, the status lock and the metrics address.

**Fix.** One thread writes the log from a bounded queue, and the crate denies the printing macros. The status thread makes
the first write, and retries its lock. The metrics server retries its address. `peer run` exits 3 s after the peer has
stopped, even if it cannot print the outcome.

**Tests.** `crates/tiwa/tests/end_to_end/operators/monitoring_faults.rs`.

**Cost.** A blocked log loses the lines beyond 1,024, and a killed process its queued lines. A wrong `metrics_address`
is a warning in the log instead of an exit.
