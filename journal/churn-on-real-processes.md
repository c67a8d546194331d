# Churn on real processes

Figures are single runs of the development build, with 16 peers on 2 cores that also ran compilers. They show effects, not performance.

## Handoffs collapsed under CPU load

The simulator charges no CPU time. On real processes, the first join (256 empty shards, about 170 to hand off) completed no handoff in 30 s with 0.9 cores, sent 20 MB, and left shards sealed. Every due shard had a coordinator at once. A shard that waited 3 s was taken over by the next rank, each request made each member derive 9 keys again, and the seals queued behind those requests.

A peer now coordinates at most 4 handoffs, its own before takeovers, and caches its offer. The same join then completed 167 handoffs in 10 s and sent 7.6 MB. That run had 1.4 cores, and the changes were not measured separately. Takeovers still follow a fixed 3 s timer, so a starved cluster still repeats work.

## Preloading

| Option | Result |
|---|---|
| Through the overlay, without emulated delay | Measured 25 records a second. By estimate a write costs 12 ms of CPU time, so 320,000 would take over 2 minutes on 32 cores |
| Writing rows directly | Not built: it would repeat the record format, and give the checker no receipts |
| `WriteOperation` against `Member` and `DiskStore`, before the peers start (chosen) | Measured 180 records a second, with real receipts |

The final reads stay on the overlay, because they test the promise.

## Counting live shares

Shares of different configurations do not combine, so counting the peers that hold any share would overstate durability. Opening the stores would need the peers stopped. The lab combines receipts, the peers' own reports and the injected faults instead. It trusts a peer's claim to be complete, and only the final reads check that claim.
