# Leaving a slow or dead guard

## Problem

On 64 peers, read p99 rose from 1.05 to 1.84 s when a guard departed, and 70% of the slowest reads had waited for a connection. A client learned of the failure only in its next operation:
1 s for the missing acknowledgement, 3 round trips to connect and update, and then the read. Each of the guard's users paid that once, which is 2% of a minute's reads.

The same timeout closed working connections. With every guard 1.2 s late, each client left its guard, lost its circuits, and made a handshake over the same slow path. A client that lacked CPU time did
that too, because its timer fired before its task had read the socket. A guard that was under 1 s late was never left.

The limit is one read, 0.56 s, for a user who is idle when the guard fails. An operation in flight needs a timeout, 2 or 3 round trips to connect, and a second read.

## Options

| Option | Outcome |
|---|---|
| A shorter timeout alone | Rejected: it closes more working connections, just when machines are overloaded |
| An open connection to a standby | Rejected: twice the connections, and the standby always sees the address |
| The guard sends heartbeats to every active client | Rejected: a sweep over all clients, although a large network already pushes an update every second |
| **The client probes after 1.25 s of silence, and races a standby against its guard** | Chosen. A false alarm costs one handshake and no circuit, so the timeouts can be short |
| Probing only after real operations | Rejected: it would tell them from cover reads |

## Measurements

Virtual time, 12 peers with 3 guards, 80 ms round trips, 240 users who each read 4 KiB every 8 s. One seed of `guard_failover.rs`. A healthy read takes 0.56 s.

| Fault | Reads | Before (s) | After (s) |
|---|---|---|---|
| A guard falls silent | p99 from 1 s before to 2 s after | 2.15 | 1.81 |
| | p99 of the next 8 s | 1.81 | 0.65 |
| A guard is killed, and its connections close | p99 of the same 8 s | 0.81 | 0.65 |
| A guard's uplink queues for 450 ms | p99 from 10 s after | 1.47 | 0.73 |
| Every guard's does, for 1.2 s | p50 / p99 | 5.45 / 7.87 | 2.96 / 3.12 |

The last row's limit is 2.96 s, since a read passes that uplink twice. Users opened about 200 connections in both builds: before to replace working ones, and now once each for a race that the guard won.

On 64 real peers, [read p99 with a departing guard](feedback-loops.md#real-peers) fell from 1.84 s to 1.07 and 1.08 s.

## Cost

A standby sees the address after a stall of 0.4 to 1.7 s, instead of 1 s, and also in the 2 minutes after an operation. It learns no record, and the stall does not depend on the committee.
In an idle network a client sends up to 85 probes after each operation or cover read, of about 100 bytes each way.
