# Slow and failed relays

## Problem

At `b3826db` the core worked on healthy machines, and its worst relay decided read p99.

- On 20 machines, relays that lost a third to a half of their CPU time were [never marked slow](relay-core-at-320-peers.md#what-stands-in-the-way). On 25, two relays of 31 delivered their frames 3 to 9 s late, and 30 to 40% of the reads were refused for good.
- A dead relay stayed in every client's paths for 7 s: 3 s of silence, 3 s of probes and an epoch. With a tenth dead, 27% of the circuits are lost (computed).

The first guess was that slow relays still sent enough frames. That is true of some, but the main cause was simpler: **every epoch reset the count of frames,** which needed 8 s, and an epoch comes at least every 3 s.
The same reset hid most missed ticks. Its unit tests had no epochs.

## Limit

A neighbour can tell a dead link from jitter after about 400 ms. A certified verdict adds a report, an attestation, 3 steps of consensus and a flood: 300 ms at an 80 ms round trip. A read that was in flight then needs one more round trip of 600 ms.
So about 1.3 s is the limit for the reads of that second, and the other reads need not change.

## What is measured

| Signal | Sees | Misses | Verdict |
|---|---|---|---|
| Frames received | Loss, skipped ticks | A relay that is late but complete | Kept, with the reset fixed |
| Gaps between arrivals | Late ticks | A queue of the neighbour's input, and distance. The loop reads once a tick | Not built |
| QUIC's round trip | The path | Its acknowledgements are delayed by up to 200 ms on these links | Not built |
| The age of the oldest unacknowledged frame, at each tick | The path, both queues, late ticks and silence | A relay that acknowledges and then delays circuits | Chosen |

That age includes the observer's own delay, so each link is compared with the observer's median core link. No absolute bound is needed, and a slow observer or a slow network accuses nobody.
The same comparison bounds a relay's distance, at 100 ms more than the median. A standby is a leaf whose 4 exits measure it in the same way. It passes that test on an idle machine, so a relay that stalls twice counts as slow.

## Telling clients

| Option | Clients know after | Cost |
|---|---|---|
| Each client learns from its own failed circuits | One failure for each client and relay | Kept for a stalled directory |
| The guard pushes a list from its entry relays' reports | About 0.5 s (computed) | A guard could list 3 of a leaf's 4 exits. Every circuit to that leaf then passes the fourth, which may be its accomplice or dead. Not built |
| A majority of neighbours, certified without probes, and pushed at once | 0.68 s (measured) | An epoch for each stall. Chosen |

Relays keep their connections to the authorities open, since a handshake would add 3 round trips.

## Each change's gain

28 peers in virtual time, with an 80 ms round trip and reads that fill 30% of the capacity. Two of 13 relays stop silently. Three seeds each, on `fdf6956`, which has a switch for each change and replaces a stalled relay at once:

| | Verdict after (s) | Read p50 in the first second (s) | Read p99 of the next 10 s (s) | Circuits for each planned one |
|---|---|---|---|---|
| No measurement of delays | 6.75 to 7.19 | 1.69 to 1.88 | 2.59 to 2.71 | 1.27 to 1.28 |
| All changes | 0.69 | 0.81 to 0.85 | 1.23 to 1.27 | 1.05 to 1.06 |
| Clients use a new relay at once | 0.69 | 1.15 to 1.17 | 1.50 to 1.59 | 1.06 to 1.08 |
| Neighbours do not fail the circuits towards a stalled relay | 0.69 | 0.84 to 0.85 | 1.23 | 1.04 to 1.06 |

A healthy read took 0.59 s. Reads that were in flight at the stop took up to 1.9 s, against 3.4 s. With 232 peers and a polarity graph, at 10% of the capacity, stopping 3 of 31 relays gave a p99 of 1.15 s.
`relay_failures.rs` has both scenarios.

**Failing circuits at the neighbour gained nothing, and was removed.** Its report waits for a reply slot, so it arrives with the verdict. On real machines it failed circuits that were only queueing.

`uneven-peers.json` on 64 real peers and an idle 32-core machine, 40 s without churn, three alternating runs of that commit. Two relays and four of the 8 guards were suspended for 35% of the time, in slices of 10 to 100 ms:

| | Without the measurement | With it |
|---|---|---|
| Read p50 / p99 (ms) | 701 to 714 / 1,248 to 1,281 | 695 to 697 / 1,237 to 1,258 |
| Small reads' p99 (ms) | 918 to 926 | 879 to 899 |
| Save p99 (ms) | 3,332 to 3,418 | 3,229 to 3,267 |
| Demoted | None | The first relay after 4 to 5 s. The second in one run, since the margin had grown. No healthy peer |

**So a relay that only loses CPU time in short slices costs about 15 ms, and replacing it gains little.** The seconds of the earlier runs came from saturated uplinks. A delay of 800 ms over the median therefore counts as a stall.

## What failed on real machines

The [runs on 400 and 4,000 peers](relay-core-at-4000-peers.md) had machines that lost up to 60% of their CPU time, with little spare bandwidth. Two designs made them worse.

| Design | What happened | Change |
|---|---|---|
| `46f8a5a`: standbys hold no seats, so that a promotion needs no handoff | Each new standby handed off 184 shards. 1,000 handoffs in 25 s saturated more machines, whose relays were replaced in turn. 400 peers collapsed at two thirds of the peak | A peer enters the core with its seats. One hands them off at a time, at a quarter of the churn's rate, and not after a recent demotion |
| Up to `6d47d2b`: a stalled relay changes places with a standby at once | At 4,000 peers 193 relays were replaced, 65 of them before the load began. Each change failed a circuit of half of the reads for 2 s, and 57 machines ended up with 2 or 3 relays | A stall only makes circuits avoid the relay. A starting peer is reported only for 800 ms of silence. Each false alarm raises the thresholds. Clients avoid a new relay for 2 s. A standby at an address without a relay goes first |

The wrong assumption was that a replacement is free. It moves 200 Mbit/s to another machine and opens 160 links, while avoiding a relay costs only capacity: with a tenth avoided, 19% of the core's links (computed).
A dead relay is therefore replaced after 7 s, as before, but circuits have avoided it since the first second. With that design the 28 peers had a p99 of 1.18 to 1.20 s, on three seeds, and reads in flight took up to 1.8 s.
The 232 peers had 1.41 s on `9a9fa1d`. A later build refused 2 of that scenario's 89 reads in the first second, so the ignored measurement now fails its check for refusals. The probable cause is the new limit on one record's rate, since it reads only 15 records; that was not isolated.
On 1,600 real peers, that design made 17 changes of relays in a whole run, and a machine's power loss raised the median read from 0.98 to 1.1 s. That is one run, with other changes too.

Exempting a starting peer from all reports was a mistake too: two relays that stopped within a minute of their start gave a p99 of 3.55 s at peak on 16 peers with 100 ms ticks. Reporting their silence gives 2.61 s.

## Privacy

Choosing by performance favours a hostile machine, which is never slow. Standbys come from the least represented group, so a group's share cannot grow. Leaves and guards report nothing, and a finding needs most of a peer's linked relays.
`measure_hostile_share_of_positions` applies the directory's rules to ten disjoint hostile tenths of all peers:

| The hostile peers | Their share of the usable positions |
|---|---|
| Accuse every neighbour, for a minute, at 320 and at 4,000 peers | 10.0% before and after |
| Can also slow down any honest machine, for 2 minutes, at 320 peers | 11.9%. It was 15.7% before the rate limits |

With a third of the core slow and another third stalled, the second row could reach 20% (computed). Such an adversary could already silence those machines, without any limit.

The simulated score of a hostile tenth is unchanged by the standbys: 5.3% of records after 100 reads, and 8.2% by their exit relays (4,000 peers, `quiet.json`, on the first version with standbys). No other score was repeated.

A relay of a large core now holds seats for longer: minutes after a promotion from the leaves, and about 3 hours after an upgrade. Its linked relays cannot be the entry of a circuit to it, which a guard that forces many retries can notice.
A relay that clients avoid still carries the few circuits that have no other path, among fewer than 50 a second.
