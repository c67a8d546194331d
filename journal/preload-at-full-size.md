# Preloading 20 million records on 250 hosts

## Problem

Shards are full only with 20 million records. The preload took about 17 s for 500,000 on 256 hosts, so 11 minutes by extrapolation, or
370 core-hours before the first operation. The aim was 3 minutes. Each host ran the whole write protocol for every record with a local
member, including the 8 members on other hosts, and derived both key pairs of every record to find out which those were.

## Roofline

A host with 14 storage peers holds 720,000 of the 180 million shares. It must find them, deal them and store them. Finding them takes one
Ed25519 key generation for each of the 20 million records, because a record's shard is a hash of its public key: 200 s at 10 µs each.
Dealing and storing one takes 5 commitments, 2 signatures and their verification, about 0.3 ms: 220 s. So 8 cores need about 55 s.

## Changes

| Change | Why |
|---|---|
| Only local members run, and each gets the commit with its part, as in a reader's write-back | 1 member and 1 phase, instead of 9 and 2. Members still verify what they store |
| `RecordKeys::derive_record_id` | Finding the records needs 1 key pair, not 2 |
| Records that no operation touches have 4 KiB | At the reference sizes, a host would write about 20 GB (computed) |
| Only a sample of those is read back. Each host checks its stopped stores for the others | Reading all back would take over an hour |

They were not measured one by one. Together, for host 100 of 250 with `workloads/full-size.json`, in a release build on 8 of the cores of
a shared machine with a load average near 50, in one run:

| Step | Time (s) | CPU time (s) |
|---|---|---|
| Finding 718,625 of 20,000,000 records | 45 | 196 |
| Dealing and storing them | 52 | 250 |
| All | 97 | 446 |

It wrote 2.8 GB, and its process peaked at 740 MB.

## Not done

- **A table of shards in the plan** would save every host the search, which is 44% of the CPU time. It would add 40 MB to the plan.
- **Writing record states directly** would skip the verification, but would copy the member's logic and its disk format into the lab.
- **Consecutive private keys** would make a public key one point addition. Owners could then not use the product's key derivation.

## The check of the unread records

They all have one fixed version, so a host finds them in a store without deriving any key. For each configuration it counts those whose state and piece it can
read, and adds up their IDs with XOR. The merge compares that with the preload's own digest, and fails if a shard has under 5 complete members. It does not verify
the shares; the sample that is read back does.

## One ranking of keys

Each host had its own Zipf ranking, so the busiest record of 250 hosts had 4% of its proper rate at exponent 0.6, and 1% at 0.8 (computed). Now host `h` of `H` owns the ranks
`h + 1 + k × H`, and its rate follows their total weight. A Poisson process splits into independent ones, so no host needs another's arrivals. With 20 million records
the first host gets 11% more reads than the mean at exponent 0.6, and 2.7 times the mean at 0.8.

## Vouchers

The timed part creates 600 records a second, so 4 minutes need about 140,000 vouchers, and only one issuer signs them. Each host therefore signs its own, with the
issuer's key from the plan and the product's own code. The exchange of a voucher for a token is timed, and uses the real issuers.

## On a test machine

The test machines have slower disks and lose CPU time to other tenants, so only one of them can show whether the preload fits in 3 minutes there. That needs 2 machines: one preloads
as a host of the full-size plan, and one checks stores of that size.

The preload took 101 s and 656 s of CPU time there, and wrote about 280 MB a second while it stored. All 8 cores were busy, so that machine's limit is its processor.

The check first took over 20 s for nearly empty stores. It asked for each record's piece under all 9 member indexes, and a store verifies its whole index before it reports an absent piece.
It now tests for the key first, and took 3.2 s for 720,000 shares.
