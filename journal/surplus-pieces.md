# How many pieces a read requests, and in which order a write sends them

## Problem

A read requests 9/7 of the pieces that it needs, so that those of any 7 members suffice. The surplus is 14% of a link's [used bytes](compact-format.md). A queueing model without loss or slow
members had predicted that any 8 would save 9% of all bytes, for 18 ms at p99.

## Method

64 real peers on the emulated reference network, with 0.5% loss. Records had 400 kB to 2 MiB, so that 50 s give 460 reads of the sizes that decide the p99 of `reference.json`: that p99 is about
their p85. There were 9 reads and 3 writes a second, which is the reference load in bytes. One run each, on a machine with a load average of 60 to 110. The level started at 200 cells a second, or at 300
with slow members, and rose in most runs.

Commit `6cd23d9` has the variant. A read could not simply request fewer: at its seventh reply it tops the requests to those 7 up, which would undo the saving. So silent members count until two thirds
of the pieces have arrived. Records of one stripe kept 7 pieces.

| Peers | Pieces of any | A guard's Mbit/s | Highest level | Read p50 / p90 / p99 (ms) |
|---|---|---|---|---|
| Healthy | 7 | 25.4 | 400 | 906 / 1,092 / 1,370 |
| | 8 | 23.5 | 300 | 938 / 1,127 / 1,438 |
| The classes of `uneven-peers.json` | 6 | 28.5 | 300 | 999 / 1,212 / 1,563 |
| | 7 | 25.5 | 300 | 1,029 / 1,322 / 2,018 |
| | 8 | 23.8 | 200 | 1,061 / 1,302 / 1,937 |
| 8% with 700 ms more round trip and 3% loss, all leaves | 7 | 25.4 | 300 | 947 / **1,132** / 1,525 |
| | 8 | 23.6 | 300 | 1,045 / **1,455** / 1,646 |

## Decision

**Any 7 stays.** Any 8 saves 7% of the used bytes, and costs little while members are healthy or only stall. But a fifth of the committees in the last rows had two slow members, and each of their
large reads took a second round trip. That would be the network's p99. A late relay has the same effect, since one slow member already uses the whole surplus.

Any 6 shortened the tail on uneven peers, for 12% more bytes. It is the first thing to try if bytes become cheap and the tail is not.

## What a large operation waits for

Records of 2 MiB alone, 0.6 reads and 0.8 writes a second, at a level of 200, with clients on TCP:

| | Limit | Measured p50 / p90 (ms) |
|---|---|---|
| Read | 620 for a small one, and 360 for 140 pieces at 50 Mbit/s | 1,077 / 1,172 |
| Save, one member's pieces after another's | Two round trips, and 690 for 252 pieces: 1,930 | 2,340 / 2,588; nearly every save had an overdue circuit |
| Save, stripe by stripe | The same | 2,201 / 2,357; a sixth had one |

A leaf's 4 links need 500 ms for its 28 pieces, and the seventh member's used to start only after 460 ms of upload. The expected gain was 330 ms, and the measured one 140. In the mixed runs above, where the level rose, there was none
(1,929 against 1,977 ms). The rest is probably the reply slots of the acknowledgements, which are 130 ms apart, and stalls of the client's TCP link.

A large read is within a tenth of its limit, so these were not built:

| Idea | Computed gain | Cost |
|---|---|---|
| Request the remaining pieces at the first commit, not the seventh reply | 25 to 150 ms, only for a read without a size hint. A device has the hint from its index | One member's stale commit starts 171 circuits |
| One queue for all long messages, instead of the shortest first | Under 30 ms, mostly hidden by the client's link | Reads of 32 to 384 KiB wait behind large ones |
