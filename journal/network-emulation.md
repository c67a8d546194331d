# Network emulation

## Problem

The headline figure is read p99 with an 80 ms round trip, 20 ms of jitter and 0.5% loss on every link. A read crosses at least five links each way, so loopback figures say nothing about it. The lab must run without root, test the unmodified peer, and share 2 cores with 16 peers that send about 4,200 frames of 11 KB a second.

## Options

Only the proxy was built. The others were rejected by reasoning, and have no measurements.

| Option | For | Against |
|---|---|---|
| `tc netem` in network namespaces | Real loss and real congestion control | Needs root or unprivileged user namespaces, and the netem module |
| Delay inside `tiwa-transport` | No extra copy or socket | Test code in the shipped peer. A paused or killed peer would also freeze or lose the bytes in flight, and peers would count their own bytes |
| TCP proxy in the lab | Unmodified peers, and an independent byte count | Two more system calls a frame and two more sockets a connection. Loss must be modelled |

A proxy for each pair of peers would need a different directory for each peer. One loopback IP address for each peer identifies both ends of a link with one listener a peer, and peers can be added during a run.

## Loss model

The constants follow Linux's loss recovery from memory. They were not calibrated against netem.

- Loss is drawn for each segment. A frame has 8 segments, so 0.5% loss stalls 3.9% of frames (computed). One draw for each message would understate that eightfold.
- A loss with data behind it costs 1.25 round trips: one for the acknowledgement of a later segment, and a quarter for RACK's reordering window.
- Whether a segment is the last is unknown when it is sent. It gets a timeout (280 ms on the reference network), which the next data shortens. On a link with a 50 ms tick it then costs 150 ms. Charging the timeout for the last segment of every frame would overstate the tail.
- A lost retransmission always costs a timeout. RACK can be faster, so this is pessimistic for 1 segment in 40,000.
- There is no congestion window and no slow start. This is optimistic, most of all for a large record on an idle client connection, and for any kernel without BBR. Only real packet loss can show by how much.

## Cost

Each connection is one task with a queue and a timer in each direction. Reads go through a stack buffer, so an idle connection holds no buffer. A partition is an atomic that is read at delivery. The emulator has its own threads, so that the clients' cryptography does not delay frames and the CPU time of each can be told apart.

Measured once, with the dev profile, on 2 shared cores at a load average of about 17 (`reference.json --peers 16 --scale 0.02 --duration-s 15`):

| Figure | Value |
|---|---|
| Bytes sent by peers | 46.5 MB/s (the cells alone are 44.9 MB/s, computed) |
| Emulator CPU | 0.094 cores, or about 23 µs a frame |
| Peer CPU | 0.36 cores |
| Cluster start-up | 1.6 s |

## Wrong guesses

- Scheduler lag was expected to expose an overloaded machine. In that run its median was 2 ms while the median read took 1.5 s, twice the overlay model's figure. The generator mostly sleeps, so the kernel runs it promptly, but the emulator's one thread needs about its whole fair share at that load. The report now has `emulator_lag` too.
- `corrupt` was expected to produce members that are named for bad shares. In the one run that was inspected (3 s of corruption, 2 operations a second) no member was named, and the restarted peer refused its damaged store. The report therefore lists peers that stay down, and `min_live_shares` discounts them from their last log line.
