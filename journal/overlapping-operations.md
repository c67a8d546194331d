# The tail of reads and saves

## Problem

On `reference.json` at least 50 of the slowest 72 reads overlapped a write of the same record by the same client. They
asked for the old size class, or saw a half-delivered commit, and took a second round trip. On `heavy.json` 49 of the slowest 72
were of one record, whose concurrent reads filled its owner's link. Save p99 was 23 to 42 s, from the queue of the busiest record's writes.

With 5% of relays at quarter speed, some reads took 20 s and were refused. A slow peer's sockets held a growing backlog of
dummies, so a committee with 3 such members had no quorum.

## Changes

Each row changes one switch of commit `b10dbb8`: 64 peers, TCP links, 60 s with one departure. Times are in ms. Two figures are seeds 2 and 3; each is one run.

| `reference.json` | Read p50 | p99 | Small read p99 | Save p99 | Bytes per useful byte |
|---|---|---|---|---|---|
| With the changes below | 626, 625 | 1,198, 1,170 | 1,047, 946 | 3,676, 2,824 | 20.6, 20.9 |
| A read ignores its client's commit in flight | 628, 624 | 1,429, 1,311 | 1,057, 937 | 3,983, 2,731 | 20.7, 20.9 |
| Concurrent reads each fetch the content | 630, 627 | 1,274, 1,217 | 1,123, 1,059 | 3,297, 3,582 | 20.9, 21.1 |
| Overdue after 1 s, not 1.5 (adopted) | 627, 624 | 1,202, 1,177 | 1,115, 999 | 3,165, 2,587 | 20.7, 21.0 |
| Two circuits for each request of a small batch (rejected) | 601, 597 | 1,222, 1,181 | 1,022, 827 | 3,069, 3,001 | 24.3, 24.0 |
| Fetching 9/8 of the needed pieces, not 9/7 (rejected) | 628, 625 | 1,240, 1,180 | 1,161, 924 | 3,971, 2,726 | 20.4, 20.8 |

| Other workloads | Read p99 | p99.9 | Operations refused | Bytes per useful byte |
|---|---|---|---|---|
| `heavy` | 1,502 | 2,307 | 0 | 17.9 |
| `heavy`, concurrent reads each fetch the content | 1,775 | 2,519 | 0 | 22.7 |
| `slow-relays` | 2,346 | 6,305 | 0 | 18.7 |
| `slow-relays`, blocked frames are queued, not skipped | 2,591 | 17,249 | 6 | 18.7 |
| `slow-relays`, overdue after 1 s | 1,729 | 2,947 | 0 | 18.9 |

Duplicate circuits gain 27 ms at the median and nothing at p99, for 16% more bandwidth. Fewer pieces do not reach a lower
link rate, and would cost a round trip with 2 members down. Reads that share a download each count as useful bytes, although the
content crossed the network once; no content is kept after the last concurrent read.

## Pipelined writes

This has no switch; save p99 fell from 23 to 42 s to 2.8 to 3.7 s. A write is now staged while its predecessor collects receipts.
Members used to sign no receipt below any staged version. They now sign if every higher one names exactly this version as the one that it replaces.

Accepting "replaces this version or a later one" was the first idea. An abandoned, half-committed write could then surface
after a lower write of another device had been told that it saved. Merging queued overwrites would be quicker still, but a write without receipts of its own is not saved.

## A save in one round trip

Signing the commit before 7 members have staged it fails the model check with no faulty member at all (`CommitWithoutStaging`). A writer
that crashes after reaching one member leaves a commit with under 5 shares. A reader cannot tell it from a saved version that 4 liars hide, and must refuse.
