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
