# Conditional reads of content

## Question

A device could cache a record's ciphertext, and then fetch only 7 headers and 5 shares. A queueing model gave 13.0 bytes for each useful byte at 50% hits, against 17.5.

## What a hit would gain

The sizes follow from the [circuit format](../docs/circuit-format.md), on the client's link. The times are from 60 s of `reference.json` on 64 peers at `b92c7b7`, where a check-in has the circuits of a hit.

| | kB | p50 / p99 (ms) |
|---|---|---|
| A hit | 17 | 626 / 738 |
| A read of up to 6 KiB | 21 | |
| A read of up to 64 KiB | 21 to 108 | 638 / 887 |
| Any read | 189 on average | 645 / 1,244 |
| A miss after another device's write | 17 more | One round trip more, about 620 |

The share of hits is a property of the workload's generator. Each record belongs to one user with one device, so every read after the first is a hit. Drawing its keys gives 74% for 180 s on 64 peers, and at full size 31%
for 180 s and 51% for 20 minutes. It approaches 100% in a long enough run, so it says nothing about users.

## Decision

**Not built.** A device that has downloaded a file has the file. The repeated reads of real commands are of metadata, and those are conditional already: listings and refreshes send `ReadHint::KnownVersion`, check-ins read only headers, and
concurrent reads of one large record share a download. What remains is a second `get` of an unchanged file. Nearly half of all records have at most 12 KiB, and would save at most 13 kB and no time.

| Party | Would learn |
|---|---|
| The guard, and an observer of the user's link | Whether a record that this device had read has changed: a hit is one round of short messages, and a miss two rounds. That links two reads to one record, and shows that a second device wrote it |
| A member | That the reader had the record before |
| Whoever seizes the device | The number, sizes and times of the records that were read, even after their files were deleted. `wipe` and `rm` would have another store to erase |

It would pay for a program that polls large records. Such a program can keep the content itself and pass `ReadHint::KnownVersion` today.
