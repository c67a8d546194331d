# TCP through a path with a smaller MTU

**Found** by a model tester. Behind a router with a path MTU of 1,420 that sent no ICMP message, no TLS handshake completed, so `check-in` failed and the release would have fired.

| Option | Result |
|---|---|
| Name the MTU in the error | The release still fires |
| The kernel's probing, `net.ipv4.tcp_mtu_probing` | Needs root on both ends, and reacts only after seconds of retransmissions |
| Retry with smaller segments after a timeout | A second code path, and a connection whose handshake is small enough still stalls later |
| **Always set `TCP_MAXSEG` to 1,220 before connecting** | Chosen. The handshake announces it, so one side limits both directions |

**Cost.** By calculation, 20% more packets and 0.7% more bytes than with an MTU of 1,500. The unusual segment size also shows an observer a little more of which program connects, beside the guard's public address.

**Test.** `tcp_segments_fit_an_mtu_of_1280`.

## Peers follow their path

On 400 peers whose machines were limited by packets, the handoffs after one machine's failure gave a read latency of 11 s with 1,220-byte segments, and 1.6 s with jumbo ones. A peer already probes its paths with QUIC, without ICMP, so its
segments now follow the median of those MTUs, as the connecting and as the accepting side. A peer behind a tunnel then never stalls, which a first attempt at the kernel's size would for 5 to 12 s with each other peer.
A smaller MTU in the middle of one route costs such a stall once, after which that pair uses 1,220 bytes. That fallback has no test, because the test machine cannot drop packets by length. Clients keep 1,220 bytes.
