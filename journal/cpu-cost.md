# CPU time of peers and clients

## Problem

`heavy.json` collapsed on 64 peers after the move to QUIC: read p50 was 11.9 s. Three guesses were wrong. The congestion controller was changed first, and the
collapse remained. The kernel counted no dropped datagram. The one thread at 100% was not a guard, but the lab's supervisor.

The machine had about 90 runnable threads for its 32 cores, and the emulator ran 114 ms late at the median. No single function was at fault. `curve25519-dalek`
took about 60% of the clients' time and 20% of a relay's, and the allocator 9% of a relay's.

## Change

Onion layers use aws-lc's X25519, and the programs use mimalloc. The two were measured together, on the runs of [repeated cells](repeated-cells.md); the profile attributes the clients' gain to X25519.

| One run each | Before | After |
|---|---|---|
| `reference.json`, clients' cores | 2.4 | 1.6 |
| Peer CPU | 20.2 to 20.6% | 19.7% |
| Largest peer (MiB) | 39 | 60 |
| `heavy.json`, read p50 and p99 (s) | 11.9, 49 | 0.88, 1.58 |

The second `heavy.json` run also had repeated cells, 1,200 records and no departure, so it overstates this change. On TCP links that run gave 0.92 and 1.79 s, at 21.7% CPU against 26.8%. QUIC stays.

The estimate for peers was 3 points, and the gain was under 1. Their time is spread over 1,600 frames a second each way: in one profile the kernel had
25%, quinn 17%, tokio 15% and Tiwa's own code 8%. The target of 5% needs fewer frames. A 50 ms tick on TCP took 8%, at a read p50 of 0.79 s.

mimalloc was then removed. With a departure and 8,000 records it took the largest peer from 53 to 59 MiB to 97 to 100, for no gain that could be shown.

## Options for X25519

| Option | Outcome |
|---|---|
| rustls's HPKE, which uses aws-lc | It has no exporter, and takes no generator, which seeded simulations need |
| **Implement `hpke`'s `Kem` trait over aws-lc** | Chosen. Keys and derivation remain the crate's, and a test compares outputs. It uses methods that the crate hides from its documentation, so an upgrade may break the build |

Link-time optimization was run once, while the host withheld much of the machine's CPU time. That gave no result, and it is off.
