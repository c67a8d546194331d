# TCP or QUIC

## Question

Real packet loss made TCP links slower than the emulator predicted ([real packet loss](real-packet-loss.md)).
Does QUIC do better, and at what cost? Only real drops can tell, so each peer needs its own machine.

## Runs

Commit `45c0a4c` has both transports behind environment switches. Three networks of 16 peers, each peer on a
2-core machine, ran every variant in rotated order: MTU 1500, 80 ms, 20 ms of jitter and 0.5% loss each way.
The load was `reference.json` at scale 0.25 for 50 s, with Zipf exponent 0.4, no churn, and the rate fixed at
2 cells every 10 ms. Clients had no rate limit, and there were no reply slots yet. Times are in ms.

| Variant | Runs | Read p50 | p99 | Small read p99 | Save p50 | Peer CPU |
|---|---|---|---|---|---|---|
| TCP, BBR | 2 | 738, 743 | 1,364, 1,441 | 1,059, 1,132 | 1,509, 1,537 | 16% |
| The same, skipping blocked frames | 3 | 703 to 718 | 1,397 to 1,478 | 1,024 to 1,154 | 1,454 to 1,474 | 17% |
| QUIC, quinn's BBR, one stream | 3 | 653 to 661 | 1,276 to 1,315 | 807 to 825 | 1,320 to 1,349 | 25% |
| QUIC, fixed window, one stream | 3 | 654 to 664 | 1,259 to 1,284 | 828 to 909 | 1,321 to 1,332 | 25% |
| The same, 16 streams by circuit ID | 3 | 576 to 582 | 1,127 to 1,178 | 715 to 735 | 1,187 to 1,201 | 27% |
| The same, clients on TCP | 2 | 597, 603 | 1,269, 1,298 | 1,029, 1,045 | 1,221, 1,238 | 27% |

The script's time limit ended four more runs with TCP clients while they were reading records back, so those have no report. Two of
the TCP runs are from a first round, in which QUIC panicked for lack of its initial cipher suite.

The guess was that TCP would win on CPU and tie on latency. QUIC gains about 50 ms with one stream, probably from having no
tight pacing, and 80 ms more once a loss no longer stalls other circuits. Latency ranks above CPU, so ring and entry links use QUIC.

## What changed from the experiment

- **Streams by circuit ID leak.** Packet headers then depend on how many circuits a frame holds. Frames now take
  turns on 32 streams whatever they hold, and a fixed-length trailer lets the receiver restore each circuit's order.
- **Neither controller was usable.** A fixed window is no congestion control. Nor is quinn's BBR on these links: by its source, it never
  leaves start-up while the application limits the rate, which explains the equal figures. CUBIC was not run, because by the usual formula 0.5% loss
  limits it to under 3 Mbit/s. The links use additive increase and multiplicative decrease, and ignore losses under 3%.
- **A lifetime minimum round trip is wrong.** The first controller used quinn's. The lab opened links with no delay and then added it, so
  every loss counted as congestion, and read p50 was 1.38 s. A change of route would do the same. The minimum now covers 10 to 20 s.
- **Clients stay on TCP,** which SOCKS5 proxies and Tor need. QUIC there is worth 0.3 s of small-read p99, but needs a
  fallback, a smaller initial window, and limits for anonymous QUIC connections. [It has those now](client-quic.md).

## High link rates

`heavy.json` had a read p99 of 1.5 s on TCP. With QUIC, reply slots and the guards' window, 71% of its reads were refused. The links sent 21 Mbit/s of 92 or more,
which is what additive increase gives at 0.5% loss. The controller then counted any loss while the round trip was 50 ms above its minimum, and the
busy machine kept it there. It now counts only frequent losses, but the rerun did not finish within 240 s, so that was
at most part of the cause. A frame at that rate is 6 to 8 packets, and peers, clients and emulator shared 32 cores. The cause was [CPU saturation](cpu-cost.md).

## Costs

A killed peer sends no reset, so its neighbours notice after 2 s instead of at once. Volunteers must open UDP too. The
overlay threads of a busy local 16-peer cluster took 1.2 of 2 cores, so links now use jumbo datagrams where the path carries them. That gain
is not established: later samples were 0.7 to 1.4 cores.
