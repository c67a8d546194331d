# Circuit design

These options were compared on paper unless a figure says measured.

## Who times a circuit

| Option | Assessment |
|---|---|
| A fixed timeout at the client | A 2 MiB write takes 90 s at 384 kbit/s, so every request would time out and be duplicated |
| Restart the timer on every received cell | One relay that trickles cells could delay a hedge by minutes |
| The guard reports overdue circuits (chosen) | Its timer excludes the client's link, and the report queues behind the data |

Guards and entry relays then handle whole requests and replies, so a guard is a small proxy.

## Layer cipher

A replayed first cell gives the member the same reply key and nonces for a different reply. With AES-GCM
a relay could XOR the two replies and recover a share. The replay filter is bounded, so layers use
AES-GCM-SIV as well.

## Hiding a relay's position

A Sphinx-like filler would hide how far a relay is from the entry. Backward cells would need the client
to recompute each hop's padding before it could check a tag. The entry and the member know their
positions anyway, and no middle relay sees a client or a record, so the hop index is explicit.

## HPKE library

rustls has an HPKE on aws-lc, but it draws its own randomness, which a seeded test cannot replay. The
`hpke` crate takes the caller's generator. Its cost is measured: in a whole-machine profile of 80 peers
and their clients, Curve25519 field arithmetic was the largest item in user space, at about 20% of all
samples. A faster X25519 or fewer circuits is the first CPU saving to try.

## Stripes

A piece is at most 15,000 bytes, so that it fits 15 cells with its proof and header. A read asks 7 of
the 9 members for each stripe: the fewest that need no second round trip with 2 members down. Asking 5,
6 or 9 has not been measured.

## Path search

The first search tried every 3-link and 4-link path from every entry relay before it gave up. Requests
to removed members have no path, and under churn the search took about 60% of the clients' CPU
(measured, 64 peers). Such requests now fail without a search.

## Own Feldman VSS

`vsss-rs` and `frost-core` offer Feldman sharing. Tiwa also needs the whole polynomial for a write-back,
and batched checks for resharing, so it evaluates polynomials on `curve25519-dalek` scalars itself.
Neither crate was benchmarked.

## Leaving a silent guard

A client first left its guard only after 4 s without a report. In `reference.json` on 16 peers with seed 2,
one of the three guards departs silently, and the measured read p99 was 5.2 s. A shorter timeout for every
request would fail slow uploads. The guard now acknowledges each subscription, and the client requires that
within 1 s only when its link was idle. With that change alone the same run measured 2.4 s.
