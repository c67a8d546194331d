# What the bug fixes cost in latency

Release builds of `2af9775` and `d66d177` ran alternately, on one virtual machine with 32 AMD EPYC cores:

```sh
target/release/tiwa-lab run workloads/reference.json --peers 64 --users 1200 --duration-s 60 --seed 2 --report report.json
```

| Run | Read p50 (ms) | Read p99 | Save p50 | Save p99 |
|---|---|---|---|---|
| `2af9775` | 938 | 1,867 | 1,973 | 8,312 |
| `d66d177` | 712 | 1,324 | 1,517 | 3,667 |
| `2af9775` | 692 | 1,324 | 1,475 | 3,581 |
| `d66d177` | 687 | 1,317 | 1,466 | 3,599 |
| `2af9775` | 692 | 1,280 | 1,480 | 3,489 |
| `d66d177` | 693 | 1,314 | 1,487 | 3,871 |

No run had a refusal, a violation or a lost record. In the first, the machine waited 352 s of CPU time for its host, against at most 6 s in the others.

The medians differ by at most 0.5%, except save p99, which rose by 2.4%. Three runs of one seed cannot separate that from noise.
The lab drives `Client`, so these figures omit the fixes in `Vault`, such as the [download queue](concurrent-downloads-timed-out.md).
