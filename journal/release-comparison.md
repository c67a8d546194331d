# The relay core beside the released build, on 64 peers

## The first core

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

- **Read p99 did not improve.** Runs 5 and 6 are the only pair on a quiet host, and there the core's p99 is 220 ms worse, and its median 67 ms better.
- CPU time an operation fell by nearly half. Bytes did not fall: the relays now send what the volunteers no longer do.
- With about 80 core-seconds taken by the host, the released build's median rose by 64% and the core's by 6%. Those are one run each, with different seeds.

The core was built for [slow machines](relay-core-at-320-peers.md), which a quiet host does not have.

## With early replies, tick phases and packed cells

The same command and kind of machine, with `0c7fafb` and `742f6aa` and three new seeds. The peers ran as root, so `ps` showed the link threads of `742f6aa` at nice -5 and its storage threads at 5. `0c7fafb` changes
no priority. All clients used TCP. No run refused an operation, broke a promise or lost a record. The reports of `0c7fafb` have no leaves and no slot waits.

| Order | Build | Seed, and who departed | Wait for the host (core-seconds) | Read p50 / p99 / p99.9 (ms) | Save p50 / p99 (ms) | CPU time an operation (ms) | Bytes per useful byte, without repair | A leaf's Mbit/s | Mean wait for a reply slot (ms) |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `0c7fafb` | 21, a storage peer | 11 | 698 / 1,400 / 1,992 | 1,491 / 4,591 | 96.5 | 21.0 | | |
| 2 | `742f6aa` | The same | 9 | 569 / 1,038 / 1,235 | 1,321 / 3,276 | 53.0 | 20.0 | 9.3 | 45 |
| 3 | `0c7fafb` | 22, a storage peer | 83 | 824 / 1,510 / 2,477 | 1,753 / 3,683 | 114.9 | 21.2 | | |
| 4 | `742f6aa` | The same | 2 | 577 / 1,054 / 1,342 | 1,355 / 2,955 | 68.3 | 20.2 | 9.4 | 49 |
| 5 | `0c7fafb` | 23, a guard | 1 | 671 / 1,954 / 4,920 | 1,425 / 3,202 | 89.8 | 21.5 | | |
| 6 | `742f6aa` | The same | 1 | 558 / 1,840 / 2,304 | 1,296 / 2,834 | 48.4 | 20.7 | 9.0 | 41 |

- **Every figure improved in every pair.** The host took CPU time from run 3, so that pair overstates the gain. In the other two, the median read fell by 17 and 19%, and CPU time by 45 and 46%.
- **Read p99 misses 1.2 s when a guard departs,** and gains only 6% there. Of the slowest 1% in run 6, 70% waited for a connection or the directory, and 30% had a failed circuit. In runs 2 and 4, most were large records.
- Bytes fell by only 4 to 5%. In each run of `742f6aa` the guards raised the link rate from 200 cells a second to 250 or 300, for 13 to 23 s. [Shorter runs without churn](link-rate-factors.md#options), of an earlier build, gave 17.4.
- CPU time is no lower than that of `8610e71`, with other seeds on another machine.
- Run 6 had 7 handoffs, and run 5 had 292. The other runs had 316 to 328. The cause was not examined.
- The gain of the thread priorities was not measured by itself here.

## An earlier trade-off

Before the core, `cc1eb3b` kept links under half full, for 21 bytes per useful byte. A run at about 95% use gave 11.2, with read p99 9.6 s. Save p99 was 3.1 to 4.2 s, and 2.4 s at Zipf exponent 0.3.
The plot is of single 60 s runs at four fixed link rates, with TCP links and no reply slots.

![Read latency against bandwidth](latency-and-bandwidth.svg)
