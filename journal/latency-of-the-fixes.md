# What the bug fixes cost in latency

Release builds of `2af9775` and `f6cfb9d` ran alternately, on one virtual machine with 32 AMD EPYC cores:

```sh
target/release/tiwa-lab run workloads/reference.json --peers 64 --users 1200 --duration-s 60 --seed 2 --report report.json
```

| Run | Read p50 (ms) | Read p99 | Save p50 | Save p99 |
|---|---|---|---|---|
| `2af9775` | 731 | 1,350 | 1,553 | 4,126 |
| `f6cfb9d` | 696 | 1,320 | 1,499 | 5,430 |
| `2af9775` | 682 | 1,313 | 1,457 | 3,476 |
| `f6cfb9d` | 696 | 1,314 | 1,491 | 3,680 |
| `2af9775` | 694 | 1,327 | 1,482 | 4,025 |
| `f6cfb9d` | 688 | 1,305 | 1,462 | 3,613 |

No run had a refusal, a violation or a lost record.

The medians differ by at most 1%, except save p99, which is 9% lower. Its worst run is 32% higher, so three runs of one seed cannot separate either from noise.
The lab drives `Client`, so these figures omit the fixes in `Vault`, such as the [download queue](concurrent-downloads-timed-out.md).
