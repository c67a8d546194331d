# The link loop

## Problem

At `0c7fafb` a peer used about 100 ms of CPU time an operation, and only 12% of that was AEAD and HPKE. Tokio took 15%, QUIC 14%, wake-ups 10%,
UDP 8% and allocation 8%: every frame passed through two tasks, two channels and a QUIC stream. Three more faults had the same cause.

- Frames ran on streams under a congestion window, so 3% of random loss shrank a constant rate. Read p99 was then over 15 s.
- A relay sent its frames right after it had built them, from a timer that counts whole milliseconds from the start of its sleep. Both show when its work ended.
- The virtual-time tests replaced QUIC with byte streams, so no test ran it under a fault.

## Roofline

Computed from unit costs that were measured on the same kind of machine, for 16 peers on hash rings at their share of peak load: 13 storage peers with 16
links each, 2 cells every 10 ms, and 32.5 operations a second.

| Work of one storage peer | Count a second | Unit (µs) | Share of a core |
|---|---|---|---|
| Sending and receiving a datagram, in batches of 2 | 3,200 | 2.9 | 0.9% |
| Timer wake-ups | 200 | 38 | 0.8% |
| Opening an HPKE layer | 220 | 32 | 0.7% |
| AES-GCM of packets, and cell layers | | | 0.3% |
| A member's checks and syncs | | | 0.5% |

With 2.4 ms for the guards, that is 15 ms an operation. It omits QUIC's own bookkeeping. A prototype that only moved packets through `quinn-proto` took 0.6% of a core
for each such link, which makes the limit with QUIC about 48 ms on rings. On a relay core, where most peers have 4 links, the same sum is 31 ms.

## The loop's own gain

`reference.json` on 64 peers on rings for 25 s, with seed 2, 1,500 preloaded records, 1,200 users, no churn and a 1,500-byte MTU. The two commits ran alternately, three times each, on an otherwise unused 32-core
virtual machine. An idle local cluster of 16 peers ran beside each set-up. `3493b2c` also has the store's read threads and the lab's probes.

| | `0c7fafb` | `3493b2c` |
|---|---|---|
| Peer CPU time an operation (ms) | 98, 90, 89 | 59, 55, 54 |
| The idle cluster, share of a core | 133%, 125%, 122% | 78%, 70%, 67% |
| Read p50 (ms) | 595, 580, 585 | 602, 599, 598 |
| Read p99 | 1,223, 1,185, 1,177 | 1,192, 1,171, 1,196 |
| Save p50 | 1,382, 1,341, 1,361 | 1,417, 1,390, 1,420 |
| Save p99 | 5,878, 5,523, 5,527 | 6,436, 6,039, 6,101 |

The loop saves 39% of the CPU time. It costs a read about 15 ms, a save 55 ms, and the slowest saves 10%. The likely causes are the guard's polling and the tick that a member's reply waits; they were not isolated.

## Variants

`reference.json` on 16 peers on rings for 25 s, with 200 preloaded records, no churn and 2 cells every 10 ms. The variants of one seed ran at the same time, on a 32-core virtual
machine with a load average of 100 to 180, so only the ratios are reliable. Each cell has seeds 2, 3 and 4.

| Variant | Peer CPU time an operation (ms) | Read p50 (ms) | Emulator CPU time (s) |
|---|---|---|---|
| `0c7fafb` | 67, 71, 66 | 644, 618, 598 | 13.9, 15.0, 15.8 |
| The loop | 51, 50, 45 | 635, 620, 609 | 13.6, 14.6, 15.1 |
| Also a polling emulator and cached onion keys (chosen) | 47, 47, 44 | 615, 607, 605 | 9.0, 9.5, 9.4 |
| The same with one wake-up a tick | 45, 46, 43 | 651, 644, 642 | 9.4, 9.4, 8.9 |
| Instead with fat LTO and one codegen unit | 46, 42 (seeds 3 and 4) | 607, 603 | 9.3, 8.8 |

The emulator and the keys were not measured apart. The first removes wake-ups that the kernel charged to the peers, which is no gain on a real network. The second saves
a computed 0.6 ms.

One run each, on that machine. The last column also has the relay core, and the other changes up to `33cf98f`.

| | `0c7fafb` | The loop, on rings | On the core |
|---|---|---|---|
| `limits/lossy-links.json` (3% loss) on 16 peers: read p50 / p99 (s) | 2.1 / 40.6 | 0.82 / 4.4 | 0.75 / 1.5 |
| An idle local cluster of 16 peers, share of a core | 109% | 59% | 57% |
| `reference.json` on 64 peers for 30 s, without churn: peer CPU time an operation (ms) | 70 | Not run | 42 |

On rings the padded links already held: an entry relay's round trip was 0.44 s at p99 for short circuits, and 1.1 s for long ones. Entry links still shrank their window above 3% of loss, and
now do so above 10%. That is the likely cause of the remaining gain, but it was not measured apart from the core.

In the 64-peer run the loop took 2.8% of a core at each of 43 leaves, 16% at each of 13 relays and 3% at each of 8 guards. That is 27 of the 42 ms. The members' storage threads took 9 ms, and the
guards' own threads 2.6. In the idle cluster the loop takes under half of the time, and the storage thread a fifth.

## Where the loop's time goes

One profile of the second row, as shares of the loop's thread: the kernel 19%, waking the emulator 8%, `quinn-proto` 18%, AEAD 10%, X25519 and HPKE 10%, allocation 8%, B-trees 4%,
copying 3%, the frame codec 3% and the rest of Tiwa 9%. No function of ours exceeds 1%. The thread took 0.47% of a core for each link, relaying included, which is under the prototype's cost, and
three times the sum of unit costs. Those were measured in tight loops, while the loop touches each link once in 10 ms, so the likely cause is cold caches. That was not measured. What remains
is the number of links times the number of ticks: a leaf tick of 20 ms would save a computed 5 ms an operation.

## Decisions

**Two wake-ups a tick, not one.** The plan was to wake at the tick, send, and then process input for the next tick. A cell then waits half a tick to be read and a whole one to be sent. That
saves 3% of the CPU time and costs a read 37 ms, at 10 ms ticks. The loop instead wakes just early enough for its recent work, which becomes one wake-up by itself once the work fills a tick.
`MIN_LEAD` of 1 s in `tick_lead.rs` gives the other variant. A member's reply still joins the frame after the next, which costs a read one tick.

**Our own retransmission, on QUIC datagrams.**

| Option | Outcome |
|---|---|
| One QUIC stream a message, with a fixed number of packets a tick | Not built. It needs no codec, but cannot [repeat cells](repeated-cells.md), which gained 80 ms of read p50 |
| Plain UDP | The prototype saved 27%, which does not pay for a handshake, rekeying and migration of our own |
| **Datagrams, and an acknowledgement in every packet** | Chosen. `quinn-proto` does not report which datagrams arrived. Dummies are numbered too, so a loss needs no timer |

A full link at 5% loss spends over 92% of its cells on new ones, in a test with 1 to 48 cells a frame.

**One cell a packet.** A path MTU of 1,280 bytes leaves 1,232 for UDP's payload. QUIC takes 26, and 13 stay free for its acknowledgements. With a 13-byte header a cell has
1,180 bytes instead of 1,200. Cells that span packets would keep the size and allow shorter cells, but a single cell would take two ticks at the lowest rate.

**Jumbo frames.** Padded links first had no MTU discovery. On hosts with 16 peers each, whose network carried 50,000 to 60,000 packets a second, read p50 was then 5 s. They now probe, and put up to 7 cells
in a packet. If a path's MTU later falls below that, the link closes after 2 s and reopens.

**Missed ticks.** Skipping all of them cost slow machines 30 to 50% of their frames, and making all up raised read p99 from 4.4 to 17.3 s on 320 peers. These runs compare bounds on 16 peers on the core, of which a fifth were suspended 35% of the time, in slices of 10 to 100 ms. Each cell has seeds 2 and 3.

| Ticks made up | Wait of a long message's cell, p99 (ms) | Read p99 | Save p99 |
|---|---|---|---|
| 0 | 441, 623 | 1,399, 1,588 | 3,257, 3,436 |
| 2 (chosen) | 326, 441 | 1,415, 1,424 | 3,140, 3,361 |
| 10 | 286, 355 | 1,323, 1,508 | 2,954, 3,127 |

The directory raised the link rate during the second run with 2. Ten shortens the queues further, with no clear gain for reads. It would also hide a slow relay from the count of missed ticks, which includes those that are made up.

**Heavy loss.** A constant rate never backs off, so over 30% of loss for 20 s closes the link for 5 s. That is longer than the 12 s after which a neighbour is reported as slow.

**Entry links** keep streams and their congestion controller. quinn's pacer would allow only about 25 kB for each poll, so quinn sees an unlimited window, and the real one limits the unacknowledged bytes.
A guard polls instead of waking for each packet, which costs a read a computed 5 ms.

**LTO stays off.** It saves 4%, and the build took 14 minutes instead of about 5 on the loaded machine.

## Failures

- A shorter cell no longer fitted the largest write into 15 cells of a 5-hop circuit. It also moved the smallest bandwidth cap, which was computed from cells and not packets. The first guess for that test's failure was the next item, which was real but not its cause.
- The bandwidth cap noticed starved handoffs by the frames in its queue. Frames no longer wait there, so a peer whose cap was below its frames could not have left. It now looks at the bucket's debt.
- 320 peers at peak collapsed after one machine's packet queue overflowed and another was cut off. The mean packet fell from 3.3 to 1.2 kB, probably because QUIC took the losses for a smaller MTU and
  kept that for 60 s. It now searches again after 1 s. Some core links closed with a malformed packet; a direction that loses 32,768 packets in a row causes that, and now ends earlier as heavy loss.
  Neither fix was measured on that cluster, and [they were not sufficient](links-under-congestion.md).
- mimalloc was not tried again. [It had doubled a peer's memory](cpu-cost.md), and allocation is under 8% of the loop.
