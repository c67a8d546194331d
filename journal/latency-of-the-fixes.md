# What the bug fixes cost in latency

Release builds of `2af9775` and `c1a57d7` ran alternately, on one virtual machine with 32 AMD EPYC cores:

```sh
target/release/tiwa-lab run workloads/reference.json --peers 64 --users 1200 --duration-s 60 --seed 2 --report report.json
```

| Run | Read p50 (ms) | Read p99 | Save p50 | Save p99 |
|---|---|---|---|---|
| `2af9775` | 751 | 1,380 | 1,580 | 4,168 |
| `c1a57d7` | 697 | 1,313 | 1,486 | 3,673 |
| `2af9775` | 694 | 1,306 | 1,478 | 3,937 |
| `c1a57d7` | 702 | 1,344 | 1,511 | 3,886 |
| `2af9775` | 691 | 1,336 | 1,482 | 4,517 |
| `c1a57d7` | 707 | 1,313 | 1,505 | 3,792 |

No run had a refusal, a violation or a lost record.

The medians differ by under 2%, except save p99, which is 9% lower. An earlier build of the fixes had one run with a save p99 of 5.4 s, so three runs of one seed do not separate that from noise.
The lab drives `Client`, so these figures omit the fixes in `Vault`, such as the [download queue](concurrent-downloads-timed-out.md).
