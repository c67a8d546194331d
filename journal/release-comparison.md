# The relay core beside the released build, on 64 peers

## Method

`tiwa-lab run workloads/reference.json --peers 64 --users 1200 --duration-s 60`, release builds of `0c7fafb` and `8610e71`, alternately on one otherwise idle virtual machine with
32 AMD EPYC cores. Its host took CPU time from the first three runs. The seeds had not been used for tuning. No completed run refused an operation, broke a promise or lost a record.

| Order | Build | Seed | Wait for the host (core-seconds) | Read p50 / p99 / p99.9 (ms) | Save p50 / p99 (ms) | CPU time an operation (ms) | Bytes per useful byte | A leaf's Mbit/s |
|---|---|---|---|---|---|---|---|---|
| 1 | `0c7fafb` | 11 | 354 | Stopped after 170 s, without a report | | | | |
| 2 | `8610e71` | 11 | 80 | 667 / 1,681 / 3,295 | 1,505 / 3,609 | 63.1 | 23.4 | 10.6 |
| 3 | `0c7fafb` | 12 | 87 | 1,148 / 2,153 / 2,716 | 2,448 / 6,634 | 95.8 | 24.8 | |
| 4 | `8610e71` | 12 | 1 | 627 / 1,347 / 2,180 | 1,409 / 3,267 | 48.7 | 20.7 | 9.3 |
| 5 | `0c7fafb` | 13 | 1 | 698 / 1,339 / 2,059 | 1,500 / 3,161 | 92.7 | 21.3 | |
| 6 | `8610e71` | 13 | 1 | 631 / 1,559 / 2,297 | 1,482 / 3,748 | 49.7 | 20.9 | 9.6 |

## What that shows

- **Read p99 did not improve.** Runs 5 and 6 are the only pair on a quiet host, and there the core's p99 is 220 ms worse, and its median 67 ms better.
- CPU time an operation fell by nearly half. Bytes did not fall: the relays now send what the volunteers no longer do.
- With about 80 core-seconds taken by the host, the released build's median rose by 64% and the core's by 6%. Those are one run each, with different seeds.

The core was built for [slow machines](relay-core-at-320-peers.md), which a quiet host does not have.

## An earlier trade-off

Before the core, `cc1eb3b` kept links under half full, for 21 bytes per useful byte. A run at about 95% use gave 11.2, with read p99 9.6 s. Save p99 was 3.1 to 4.2 s, and 2.4 s at Zipf exponent 0.3.
The plot is of single 60 s runs at four fixed link rates, with TCP links and no reply slots.

![Read latency against bandwidth](latency-and-bandwidth.svg)
