# Baseline

Commit `aadf33e4c0b14216caa8e743373ef897154756d4`, tagged `baseline`, is the first that saves and reads records
through onion circuits on real processes within the latency limit. Its membership is the genesis epoch,
so it has no directory log, no handoffs and no churn. Later versions are measured against it.

`tiwa-lab run WORKLOAD --peers 16 --seed S --cells-per-frame 14` (its default rate), release build,
180 s, on a 32-core AMD EPYC virtual machine that ran five such clusters at once. The emulator's lag
was 3 ms at p99. Times are in milliseconds.

| Workload, seed | Read p50 | p99 | p99.9 | Small read p99 | Write p50 | p99 | Refused | Peer bytes per useful byte | Peer CPU s |
|---|---|---|---|---|---|---|---|---|---|
| `reference.json`, 1 | 798 | 1,629 | 2,281 | 1,105 | 1,604 | 3,332 | 0 | 23.7 | 220 |
| `reference.json`, 2 | 782 | 1,452 | 2,334 | 994 | 1,572 | 3,142 | 0 | 26.7 | 207 |
| `two-faults.json`, 7 | 884 | 5,200 | 6,392 | 5,172 | 1,775 | 6,124 | 0 | 21.6 | 228 |

No run had a violation or a lost record. `tiwa cluster up --detach` of 16 peers took 0.11 s in each of
three runs, one commit earlier. There is no valid 64-peer figure for this commit.

`two-faults.json` kills, pauses, cuts off and corrupts 2 of the 16 peers in turn. Its p99 fits the 4 s
for which a client waits on a silent guard, but that cause was not isolated. Its fewest live shares
were 5, because the baseline repairs nothing.

One test fails at this commit: `each_lie_is_tolerated_and_each_invalid_value_is_named` expects no fault report from a rolled-back liar, and gets `Refused(StoreFailure)`. Its history check passes. The commit's hedge budget changed the simulator's schedule, which is the likely cause. The test passes in later commits.
