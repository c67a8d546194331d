# Real packet loss

## Question

The emulator stalls a stream for each lost segment, but has no congestion window, pacing or lost
acknowledgements. Is it kinder than real TCP? One machine cannot tell, because its kernel has no
`netem`. The smallest answer is one machine for each of 16 peers, one for the clients, and one for an
emulated run of the same workload.

## Runs

The 16 peers were founded with the operators' commands, on 2-core machines with MTU 1500, an 80 ms round
trip, 20 ms of jitter and 0.5% real loss each way. The load was `reference.json` at scale 0.25, with 300
preloaded records and no churn. Times are in ms.

| Seed, duration | Network | Mbit/s a peer | Read p50 | p99 | Small read p99 | Write p50 |
|---|---|---|---|---|---|---|
| 1, 80 s | Real | 61 when sampled | 778 | 2,211 | 1,466 | 1,640 |
| 1, 80 s | Emulated | 31, then 138 and 92 | 713 | 1,499 | 1,194 | 1,448 |
| 2, 60 s | Real | 31 at the end | 807 | 1,843 | 1,603 | 1,714 |
| 2, 60 s | Emulated | 61 | 648 | 1,415 | 1,178 | 1,311 |

No run had a violation, a refusal or a lost record.

## Result

**The emulator is kinder**, by 0.07 to 0.16 s at the median and 0.4 to 0.7 s at p99. The link rates could
not be held equal, so that is not a precise figure. The causes were not isolated. The test network keeps
packets in order, which turns jitter into up to 50 ms more delay on a path, and its clients had no
50 Mbit/s limit. TCP slow start on the unpadded links is the likely cause of the tail: a new process took
3.3 to 4.2 s to read 2 MB, against 1.3 to 1.6 s for 4 KiB.

These runs had TCP on every link. They led to the [comparison with QUIC](transport.md).
