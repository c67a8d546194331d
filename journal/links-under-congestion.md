# Links under congestion

## Problem

320 peers [collapsed and never recovered](relay-core-at-320-peers.md) once the packet queues of some machines overflowed. A padded link had no response to loss except to close, and it
reopened at its full rate.

The virtual-time test `links_behind_a_queue_of_half_their_packets_stay_open_and_return_to_their_rate` reproduces that. Each of 10 relays sends through a tail-drop queue of 100 ms, which
passes half of the 208 packets a second that it would send. Frames are 6 cells in one jumbo packet. The limit of any design is no loss and no handshake, at 104 packets a second.

## Steps

Each row adds to the one above. The figures are of seconds 20 to 40 after the limit begins, with seed 1. The first row's collapse is complete within 6 s.

| Change | Packets offered, of the limit | Dropped | Handshake batches a second | A save |
|---|---|---|---|---|
| None | 179% | 45% | 210 | Refused |
| Skip frames after 3 consecutive samples with over 10% of loss; search for the MTU at once after a black hole | 137% | 28% | 150 | Refused |
| Send the padded links in random order | 151% | 33% | 177 | Refused |
| Include the entry links and handshakes in that order | 147% | 32% | 4 | Refused |
| **Accumulate the loss above 10%, in place of consecutive samples** | 104% | 12% | 0 | Saved and read |

- **The first guess, that the rate alone was the fault, was wrong.** A peer sent its links in a fixed order, and its entry links and handshakes last. A full queue drops the end of a burst, so those lost nearly
  everything, closed for silence and could not reopen. QUIC detects no loss without acknowledgements, so no controller could have helped them.
- **The smaller packets are confirmed.** Without any change, two thirds of the padded links' packets had one cell from the fifth second on. QUIC takes four bursts of losses for a smaller MTU, and a link that reopens starts at the minimum.
  `quinn-proto` cannot disable that detection. With the last row no such packet appeared.
- **Consecutive samples fail on slow links.** A sample of 5 packets has no loss 17% of the time at 30% of loss. A cumulative sum needs 12 packets of excess loss whatever the rate, which 5% of random loss
  reaches with a computed probability near 10^-7 a packet.

## The last row was fragile

With other random numbers and the packed cell layout, it dropped 16% and closed four links. Entry links send 4 packets a second, so 2 s of silence is likely while half are lost. They now go before the frames.
The links also settled at the threshold of 10%, so a throttled one now tolerates only 2% plus twice the loss that it had at its full or lowest rate.

At ticks of 100 ms a throttled relay then counted as stalled, and the save was refused. No network has such ticks, so the test now runs at 2 cells every 20 ms. It offers 108% of the limit and drops 7.7%, without a handshake.
In the first 2 s it offers 274%, because packets shrink, and a quarter of them are still small after 40 s: three lost probes end QUIC's search for a minute.

## Queues that do not drop

On 4,000 peers, saturated machines queued packets for seconds before they dropped any, as home routers do. Loss comes too late there. A leaf link now also slows down while its round trip is 300 ms above its minimum and not falling.
In `leaf_behind_a_deep_queue_keeps_it_short`, a leaf's path carries 140 of its 200 packets a second. Its longest wait in 20 s was 1.14 s, and it sent 137 packets a second. At a constant rate the wait would reach a computed 8.6 s.
This was not measured by itself on real machines.

## Options

| Option | Outcome |
|---|---|
| Fewer cells in a frame | Not built. With jumbo packets it saves no packet |
| **Skip whole frames** | Chosen. It lowers bytes and packets alike. A skipped tick sends no acknowledgement either, which would replace the frame's packet |
| React to queueing delay | At first only on leaf links, which are mostly dummies, and only down to half; [now on all](feedback-loops.md). A busy CPU also lengthens the round trip, and [that mistake](transport.md) once refused 71% of reads |
| Loss from the frames' own acknowledgements | Not built. They track only cells that are not dummies, so the rate would show real traffic |

## Cost

A congested path keeps about 8% of loss until the directory lowers the network's rate or replaces the relay. Whoever can drop a tenth of a link's packets can lower its
rate to a quarter, which delays its circuits; dropping more did that before. Replies to guards now leave before the frames, and move them by the time that sending those takes. An observer already sees the replies' lengths.
