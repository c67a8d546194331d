# One codeword for each record

## Problem

Each stripe was its own 5-of-9 code, so a read waited for the fifth piece of its slowest stripe, and
fetched 9 pieces of the first stripe and 7 of each other one.

## Options

From the model in [link scheduling](link-scheduling.md), at 23.6 Mbit/s with shortest messages first:

| Code | Pieces requested, per piece needed | Utilization | Read p99 (ms) |
|---|---|---|---|
| By stripe | 1.4 | 61% | 1,842 |
| By stripe | 1.2 | 56% | 1,823 |
| Whole record | 1.1 | 53% | 1,503 |
| Whole record | 1.2 | 56% | 1,461 |
| Whole record | 1.3 | 58% | 1,465 |

Asking 2 of the 9 members of a small record only for their commit lowered utilization from 78% to 75% at
19 Mbit/s. Any 7 replies still hold 5 pieces. On real processes both changes together gave the same p99
(2.7 to 2.8 s) at 16.2 instead of 20.4 bytes per useful byte, in one run each.

## Decision

The whole record is one codeword. The first version requested 1.2 times the needed pieces, and two
existing tests failed: with 2 silent members the rest did not suffice. A read now requests about 9/7, so
that any 7 members' pieces do, and never counts on a member that has not answered.

A dense 140-of-252 code in GF(256) would take about 235 MB of multiplications for 2 MiB (an estimate).
`reed-solomon-simd` uses an FFT instead. The largest peer grew from 28 to 45 MiB in the same change, of
which its tables are 8.5.

## What remains in the tail

In one run 11% of reads overlapped a write to their record. Their p99 was 2.9 s, against 1.4 s for the
others. Such a read needs a write-back, or has an outdated size class, and either costs a second round trip.
