# Link scheduling and the link rate

## Problem

Read p50 was 0.79 s against a floor of 0.45 s, with links only a third full, and an idle peer sent
43 Mbit/s. A lower rate had collapsed ([overload](overload.md)).

## A model first

A throwaway event model (56 relays, the reference workload and network, no churn, no processing time)
gave p50 0.725 s for the running system's 0.79 s. All figures in this section are from that model, in ms.

The first guess was that a shorter tick would be the main gain. At 19 Mbit/s it was nearly none: ticks of
48, 16 and 8 ms gave p50 1,291, 1,234 and 1,220, because queues dominated. The order of service mattered:

| Order, at 23.6 Mbit/s and 61% utilization | Read p50 | p99 | Small read p99 |
|---|---|---|---|
| Circuits in turn (the earlier design) | 750 | 1,995 | 1,327 |
| Each message's first 4 cells first | 624 | 1,761 | 1,431 |
| Messages of up to 4 cells first | 606 | 1,661 | 1,322 |
| Shortest message first (chosen) | 597 | 1,842 | 775 |
| Shortest operation first | 598 | 1,866 | 740 |
| Single-stripe operations first | 601 | 1,713 | 728 |

The last two would tell every relay the size of the whole operation. At 75% utilization, first come
first served gave p50 1,743, and least attained service gave p99 10,222. Sampling 64 paths instead of 8
gained 3% of p99, and was left. Links without head-of-line blocking gained 41 ms of p50.

## Real runs

`reference.json` on 64 peers for 60 s with one departure, on a 32-core virtual machine. Each row is one
run, and the host's speed varied, so differences under about 0.2 s of p99 mean little.

| Variant | Cells / tick | Read p50 | p99 | Small p99 | Bytes per useful byte | Peer CPU |
|---|---|---|---|---|---|---|
| Earlier code; its directory doubled the rate at 40 s | 2 / 13 ms | 769 | 2,701 | 1,713 | 20.4 | 17.3% |
| [One codeword](record-coding.md), circuits in turn, no input batching | 2 / 13 ms | 817 | 2,777 | 1,721 | 16.2 | 17.6% |
| Plus shortest first and input batching | 2 / 13 ms | 654 | 1,764 | 1,205 | 16.0 | 14.2% |
| The same | 2 / 16 ms | 656 | 3,607 | 1,267 | 14.6 | 11.9% |
| The same | 1 / 6 ms | 617 | 1,544 | 1,063 | 17.0 | 17.0% |
| The same (chosen) | 2 / 10 ms | 630 | 1,470 | 1,066 | 19.4 | 14.2% |
| The same without input batching | 2 / 10 ms | 626 | 1,416 | 928 | 19.5 | 15.4% |

Input batching (reading the sockets once a tick) saves only 1.2 points of CPU, where 3 were expected. Its
lead of 1.5 ms was about the work of one tick, so it is now 3 ms. In a profile, the largest items were
the kernel's wake-ups of the emulator, which are charged to the sending peer, and then Curve25519.

Read p99 ranks above bandwidth, so the directory aims at just under half utilization. Twelve bytes per
useful byte would need about 85%, and p99 is already 3.6 s at 14.6.

## The idle rate

In the model, 3.1 Mbit/s gives read p99 2,236 without cover circuits. But 54 circuits a second of real
sizes alone fill 102% of that rate. With them, 6.1, 7.7 and 9.6 Mbit/s gave 3,564, 2,303 and 1,652. The
lowest rate is therefore 7.7. Smaller cover circuits would allow less, but every large circuit would then
be known to be real. Guards originate the cover, because an entry relay would otherwise know that every
circuit from a guard is real. The cost is the same: four links for four observers, instead of three for three.

## Failures

- Quadrupling the rate after any saturated half second worked at 64 peers. At 16, one burst of large
  records took the rate to its top, and the run to 56 bytes per useful byte. Above the lowest rate,
  saturation must now last 2 s and only doubles the rate.
- A model review found that strict priority let one client's single-cell circuits starve a chosen link,
  and that a relay could mark a reply by overstating its length. Both have tests now.
- Sixteen peers on one 2-core machine used a whole core at the idle rate, and commands timed out while
  builds shared it. Local clusters therefore keep a 50 ms tick.
- With 5% of relays at quarter speed, slow reads continued after the directory had marked them. Idle
  clients chose paths from an old epoch, and kept them when the update arrived.

## Not tried

Repair in dummy cells, which now carry [repeats](repeated-cells.md), and a repair-efficient code.
[QUIC](transport.md) and [overlapping operations](overlapping-operations.md) came later.
