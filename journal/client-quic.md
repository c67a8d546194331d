# QUIC for clients

## Problem

On [320 peers](relay-core-at-320-peers.md) a typical read spent 158 ms from its first reply to its seventh. On TCP a loss delays every later reply. On 400 peers with real loss, BBR also paced a typical connection at 2.7 to 5 Mbit/s,
because it is nearly always limited by the application, so 30 kB of replies took 50 to 90 ms. The limit is 5 ms, at 50 Mbit/s.

## Measurements

`reference.json` at scale 0.4 on 16 peers for 45 s, with 320 users, no churn and no tokens, in a test build on a shared 32-core machine. Both variants of a seed ran at once. Each cell has seeds 2, 3 and 4.

| | TCP | QUIC |
|---|---|---|
| Read p50 (ms) | 586, 600, 593 | 583, 605, 588 |
| Read p99 | 1,137, 1,104, 1,056 | 1,081, 1,115, 997 |
| Small read p99 | 822, 805, 832 | 751, 793, 761 |
| A guard's CPU time (% of a core) | 12.2, 11.6, 11.0 | 18.1, 16.5, 15.5 |
| The clients' CPU time (s) | 31, 29, 28 | 45, 38, 37 |

QUIC gains 12 to 71 ms of small-read p99 and nothing at the median, for 45% more CPU time at a guard. **The emulator's TCP has no congestion window or pacing,** so this shows only the gain from independent streams.
The gain over BBR's pacing needs real machines, where QUIC was measured only together with other changes.

## Decisions

| Question | Choice | Alternatives |
|---|---|---|
| Which endpoint | quinn's async one, fed from the link loop by a bit of the connection ID. The limits of TCP links then apply unchanged | The link loop's own would need a second copy of every limit. A second port would need another firewall rule at every guard |
| Fallback | Both start at once, and QUIC gets more time only once the guard has answered it | A head start for QUIC costs every client without UDP that time. A plain race gives TCP to whoever loses a handshake packet, a computed 2% |
| Order | One byte on each stream says which earlier messages it may overtake | One ordered stream upwards would keep a computed 5% of reads behind a lost request. Batch IDs in every request would change the guard's admission |
| Idle links | A packet every 20 s | Without it a NAT forgets the port, and the next operation fails at a working guard. Migration would repair that, but ties addresses together |
| A client's socket | Connected, without offload | quinn's own reserves 3 MB for each endpoint, and ignores a closed port |
| Congestion control | The entry links' controller, enforced and paced, from 512 KiB | CUBIC falls under 3 Mbit/s at 0.5% of loss. With a first window of one read, quinn's pacer would spread that read over 80 ms |

The virtual-time tests keep their clients on streams, except those of `client_links.rs`, because their datagram sockets are polled. Once, 26 others on outages, rollbacks, uploads and downloads ran with a
datagram socket in the default dialer, and passed.

## Failures

- **The first controller collapsed on a busy machine.** It took a 250 ms rise of the round trip for a queue, and cut the window to 70% of the bytes in flight. An application-limited link has almost none, so it fell to 4 packets for 10 s.
  In the [runs on 48 peers](link-delay.md#variants), 7 of 15 with QUIC had a read p99 of 3 to 12 s, and none of 3 with TCP. Delay now leaves at least 128 KiB. One later run logged such a decrease, with 813 bytes in flight. Those runs were not repeated.
- Two lost jumbo packets counted as frequent loss, on entry links too. The threshold now follows the MTU.
- The emulator suspended its delay while clients connected, so every later round trip looked like a queue. [The same mistake](transport.md) had been made with entry links.
- **A thin link still sends too much.** At 384 kbit/s and 600 ms, a save of 300 kB sent 2.7 times its bytes. The guess was the first window and its restart, so both are now smaller there. That changed nothing; hedges are the next suspect.

## Costs

- A network sees a packet every 20 s while a client runs. If a NAT's public address changes during a connection, the guard and an observer see its connection ID at both addresses, as they would see TCP's sequence numbers.
- A NAT that forgets a port within 20 s, or a guard that restarts between two of those packets, costs the next operation 1 s and moves the client to a standby guard, on TCP.
- A process that exits may not send its close. The guard then keeps the connection, and retransmits to that address, for up to 45 s.
- A guard buffers incomplete uploads in its own memory, where TCP's buffers had the kernel's limit.

## Bounding those buffers

Clients at 12 addresses could make a guard hold 1.3 GiB: 1,536 connections, each with a full window behind one missing byte. quinn does not report what a connection buffers.

| Option | Why not, or its cost |
|---|---|
| A smaller window for all | 256 KiB allows 20 Mbit/s at 100 ms, and still sums to 580 MiB |
| Fewer connections | 384 would send a third of a guard's 600 users to TCP |
| A small window, and credit for each declared batch | An exact bound, but every write of over 64 KiB waits most of a round trip |
| Closing the connections whose oldest message is old | One byte a connection would displace honest clients on thin links |
| **Counting the bytes that have arrived since the oldest unread message began** | An upper bound from QUIC's own statistics. Above 64 MiB in all, the largest connection of the largest address closes, as with unsent replies |

The limit can be exceeded by what arrives in 200 ms, which is 25 MB at 1 Gbit/s. A closed connection keeps its buffers for three probe timeouts, and its client chooses the round trip, so the guard reads them out when it drops the connection.
