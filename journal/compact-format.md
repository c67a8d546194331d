# Packing messages into cells

## Problem

One link carried 2.35 bytes for each useful byte, and a circuit crosses nearly 5 links. Every message was rounded up to cells of 1,180 bytes, so a read request of 116 bytes and an
acknowledgement of 8 took one each, and every backward cell had four tags.

## Where the bytes go

Computed for `reference.json`: a mean record of 104 kB, 3 reads a write and 20.3 circuits an operation. The link is the middle one, with its packet headers and without QUIC's.

| Bytes for each useful byte | Whole cells | Packed | What could remove it |
|---|---|---|---|
| Content, padded to its size class | 1.186 | 1.186 | More classes: another stored format, and a finer leak |
| A write's 4 parity pieces | 0.237 | 0.237 | Nothing, at 5 of 9 |
| A read's surplus pieces | 0.283 | 0.283 | [A longer tail](surplus-pieces.md) |
| Merkle proof, commit and share with each piece | 0.099 | 0.099 | 0.03, below |
| Rounding of messages with a piece | 0.109 | 0.083 | Showing tokens, releases and handoffs |
| Their layers and link headers | 0.157 | 0.053 | |
| Messages without a piece | 0.271 | 0.124 | Showing their kinds |
| **Sum** | **2.343** | **2.065** | |

The first three rows, 1.71, are the limit of any format. Packing removed 44% of the rest. The whole network's 18 to 20 bytes are 3 padded links at 30 to 45% use, and 1.7 unpadded ones, so
dummies are now half of all bytes, and the format's overhead is a twelfth.

## Measured

`reference.json` for 60 s on 64 peers, with 3,000 records, 1,200 users and no churn. One run each, on a machine with a load average of 60, so only the byte counts are reliable.

| | `b3826db` | `b92c7b7` |
|---|---|---|
| A relay's used bytes on padded links (MB/s) | 5.48 | 4.82 (−12%, as computed) |
| A leaf's (kB/s) | 309 | 278 |
| A guard sends (Mbit/s) | 28.8 | 26.0 |
| The level (cells a second) | 200, then 300 | 200 |
| All bytes for each useful byte | 20.0 | 18.7 |
| Read p50 / p99 (ms) | 659 / 1,313 | 645 / 1,244 |
| Save p50 / p99 (ms) | 1,467 / 4,085 | 1,434 / 3,530 |

The lower total there came from the level, which a burst raised in the first run. On an idle machine, `9931932` then alternated three times with itself plus only the changes of this page and the
[order of a write's pieces](surplus-pieces.md), which are `b92c7b7`, `14a4edc`, `8e8deac` and `7c3110c`. The runs had 45 s, 2,000 records and tokens. Nothing was refused.

| Three runs each | Before | After |
|---|---|---|
| Read p50 (ms) | 615, 618, 619 | 613, 618, 615 |
| Read p99 (ms) | 1,319, 1,343, 1,257 | 1,210, 1,198, 1,188 |
| Save p99 (ms) | 3,996, 3,729, 3,661 | 3,622, 3,483, 3,299 |
| A guard sends (Mbit/s) | 30.7, 29.9, 30.0 | 26.9, 26.8, 26.8 |
| Relays' frames used (%) | 50, 49, 47 | 41, 43, 37 |
| All bytes for each useful byte | 17.1, 17.2, 17.8 | 17.3, 16.7, 19.2 |
| Peer CPU time an operation (ms) | 41.8, 45.4, 47.4 | 41.0, 46.2, 46.2 |

**The saving became a shorter tail, and neither fewer bytes nor less CPU time.** The expectation of 12% fewer bytes in all was wrong: both builds ran at 200 cells a second, and the saved bytes became dummies. A burst raised the level
to 300 for a part of one earlier run and two later ones, which explains the highest totals. The level's steps are 20 to 30% apart, and guards still count demand in whole cells, which overstates it by about a tenth.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The unit of a link | Whole small cells in a packet leave gaps, and multiply headers. A byte stream makes one loss delay every circuit | Chunks of any length, each with the distance to its circuit's previous one. A loss delays only the circuits in that packet |
| Layers of a request | One HPKE layer over the whole request is simplest, but each relay must wait for all 14 cells: a computed 20 ms at peak and 120 ms on idle links | Segments of 2,048 bytes, each with its tags |
| Layers of a reply | A stream cipher without tags saves 51 bytes, but a later relay could undo an earlier one's mark, unseen | Counter mode, and one tag a hop over the ciphertext |
| The control length | The plan was 450 bytes (2.071). A carried header with a release has up to 640, and a commit with attestations 840, so 450 would show both. One length that hides them gives 2.149 | 864 and 656, and 160 for the request of a piece, whose reply shows its kind anyway (2.065) |
| Lengths of pieces | Exact lengths show a version's counter, a token, a release and a handoff since the write | One length for each group of size classes that had one cell count, fitted to the longest header |
| The commit and the share only twice a member | 2.036, and 14 ms less for 2 MiB at 50 Mbit/s. But only 2 of a member's 20 replies would count towards the quorum, pieces would wait unverified for them, and a write between two replies would leave pieces without a commit. A member would have to hold pieces before it can authorize them | Not built, for 1.4% |

Three leaks appeared in the design, and are closed:

- **A control message no longer fits the HPKE layers.** A guard could have corrupted its segment, and its member would have received the record ID without one. A relay therefore forwards nothing before the first segment.
- **Chunk boundaries would pass through an honest relay,** and carry about 10 bits from an exit to an entry. It forwards multiples of 1,024 bytes.
- **A member could answer before the padding had arrived,** which would show the real length. It waits.

## What became visible

A relay can tell the request of a piece from other short requests before the reply. If the reply is short, it learns that the member had no such piece. A guard knew both from the declared size.

`tiwa-lab adversary` on 32 real peers, for 70 s of the same workload, once for each build. The later build also has early replies and standbys. Each figure is top-1 in percent after 1 and, resampled, after 100 operations, with the latter's 95% interval.
Chance is 0.2%.

| Score | `b3826db` | `7c3110c` |
|---|---|---|
| 1, observer: timing and volume | 0.3 / 0.3 (0 to 1.4) | 0.1 / 0.1 (0 to 0.5) |
| 1, observer: round trips | 0.1 / 0.3 (0 to 1.5) | 0.3 / 0.1 (0 to 0.6). Its control failed, at 48% against 86%, so this proves nothing |
| 2, guard | 0.2 / 0 (0 to 0.2) | 0.2 / 0.2 (0 to 0.9) |
| 2, entry relay; other relays and the member | 0.7; 0.2 | 0.7; 0.2 |
| 3, the guard and 3 members | 84 / 100 | 81 / 100 |
| 3, a tenth of the peers | 5.3 / 5.8 (3.4 to 8.2) | 4.1 / 4.6 (2.6 to 6.0) |
| 4, the user's link and one member | 86 / 100 | 85 / 100 |

A run of 140 s at `7cebd08` passed every control. It gave 0.1 / 0.2 (0 to 0.6) for round trips, 0.1 / 0.1 for timing and volume, and 0.1 / 0.1 for the guard. The analyses compare lengths in whole cells, so they do not use the short request.

## CPU time

`perf record` of the 64 peers, in the timed part. The machine's speed varied with its other load, so the unit is the time of X25519, whose count of calls is fixed by the workload.

| Share of the peers' CPU time at `b92c7b7` (%) | By thread | | By library |
|---|---|---|---|
| Relays' link threads | 41 | The kernel | 24 |
| Leaves' and guards' link threads | 27 | QUIC, with its AES-GCM | 18 |
| Storage, of which about half polls idle seats | 18 | Allocation; B-trees; copies | 8; 4; 3 |
| The guard's task | 6 | X25519; the other cryptography of layers | 5.4; 4.7 |
| Reads | 5 | The overlay's own code | 5 |
| Direct links | 3 | Signatures and shares | 3 |

Peers used 47 to 50 ms an operation on this busy machine. The cryptography that the protocol needs is 14% of that, or 7 ms, so no change of the format can reach 25 ms. Most of the rest is paid for each packet and tick, dummies
included. A client used 10 ms, of which X25519 was 30%: 8 multiplications a circuit, since no ephemeral key is reused.

| Change | Link threads | All of the peers |
|---|---|---|
| `b92c7b7` | 12.3 | 18.5 |
| A link reuses its cells' buffers, keeps its packets in a ring and not a B-tree, and packs without a copy; a member verifies a share once a version | 11.8 | 17.7 |
| Also mimalloc, without huge pages | 11.6 | 17.3 |

Each row is one run, and the later two also have early replies and standbys. In the link threads the gain is that of the buffers. A gain of 4% is below the spread of the alternating runs above. mimalloc took the largest peer from 52 to 65 MiB, for 2%, and is still not used. The decoder of `reed-solomon-simd` spends a fixed 1.7% of a client's time on a transform of 65,536
points; replacing it would depend on that crate's internals.
