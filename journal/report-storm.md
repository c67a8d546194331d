# Reports during a stall of the directory

## Problem

In the first run of the relay core on 4,000 peers, the machines' networks saturated, and the directory made no epoch from then on. One authority had 1,700 connections. Without epochs, each machine sent
5,000 to 10,000 more small TCP packets a second. The packets were not classified, so these two causes are from reading the code:

- A member that lacks a seal reports that to all 13 authorities every 500 ms, as does a relay with a slow neighbour. When thousands of handoffs are stuck, that is most peers. The authorities answer each finding with a demand or a probe at every tick.
- Every peer that has no epoch asks a random peer every 2 s, each time on a new connection, which then stays open with heartbeats.

Neither can end a stall, and both take the authorities' links from consensus.

## Change

Both apply above 64 storage peers. Smaller networks keep the quick repeats, which cost little there.

| Messages in 20 s, on 96 simulated peers | Before (computed) | After (measured) |
|---|---|---|
| Reports of 8 members that lack one seal: sent on a change, and every 4 s | 4,160 | 624 |
| The same once no epoch has come for 10 s | 4,160 | 0 |
| Requests for an epoch during a stall: the interval grows to 20 s | 910 | 182 |

The cost is that the report of a peer that then dies counts for 6 s instead of 2. A live peer withdraws its report, at once for silence and delays, and within 2 s for seals. A peer that alone receives no epoch reports nothing.

Relaying seal reports through contacts was not tried: an authority cannot confirm them, so they would need signatures.
