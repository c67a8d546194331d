# Consensus for the directory

## Problem

A handoff should go from seal to activation in under 2 s, so an entry has about 0.5 s to reach every
peer at an 80 ms round trip, also with dead authorities. Authorities restart with old or empty disks.
The state machine must do no I/O, so that one seed replays a run.

## Library

| Option | Result |
|---|---|
| `informalsystems-malachitebft-core-driver` 0.5 | Malachite's old name. Not used. |
| `arc-malachitebft-core-driver` 0.8 | Chosen. Synchronous, input in and outputs out. It adds 11 crates. |
| Malachite's `core-consensus`, `commonware-consensus` | Not tried, because the driver was enough. |

The driver sees only epoch hashes. Three things in its source shaped the code around it:

- It rejects input before `NewRound`, so round 0 starts at once and only its timeout waits for work.
- It keeps one vote for each voter and step. An equivocator can therefore hide a prevote quorum, so a
  repeated proposal carries that quorum as a certificate.
- It keeps votes for any round. A round beyond the next is passed on only with 5 voters in it.

## Time and dead proposers

Timestamps in the previous epoch's precommits would be as old as that epoch, which is hours after an
outage. So each authority signs a fresh reading when it starts on an epoch. That costs one more
one-way delay (40 ms). It also shows who is alive: a proposer with no reading is skipped 80 ms after
the quorum of readings instead of after 1 s, and a quorum of nil precommits ends the round at once.

Measured in simulated time on 16 peers: 270 ms from submission to the last peer, 460 ms in a dead
proposer's turn, and 550 ms with two in a row. Peers that start together are all announced after
440 ms. With 400 peers the median is 440 ms, because of flooding with a fan-out of 4. Latency was not
measured at 4,000 peers, where it probably exceeds 0.5 s.

## Lost disks

A starting authority asks the others for their epoch and for its own earlier votes.

Wrong guess: the first test expected 8 wiped authorities never to equivocate, while it dropped their
precommits on the way to every authority that they could later ask. All 8 equivocated. No protocol can
recover a vote that no reachable peer holds, so three tests replaced it:

| Wiped authorities | Others hold their precommits | Result |
|---|---|---|
| 7 | Yes | No equivocation and no fork |
| 4 | No | No fork |
| 12 | No | A fork, which the checker reports. This is a planted fault |

Likewise, 5 authorities that each run twice fork the log, and 4 do not.
