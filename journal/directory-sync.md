# State transfer for the directory

## Problem

Every peer and client holds 65,536 committees, of which 33 change each second. A client must catch up
from any age in one round trip, after every authority that it knows is gone.

## Entries or rows

| Option | One minute at the target (2,000 activations) |
|---|---|
| Replay the entries | About 1.1 MB and 14,000 signature checks (computed), and it grows with age |
| Send changed rows, checked against a certified state hash | 70,260 bytes (measured) and 9 checks. Never more rows than a snapshot |

Rows were chosen, for flooding too, so only authorities validate entries. The cost is that followers
trust a quorum for validity as well as for order.

Each row records the epoch at which this replica learned it, so any peer serves any client from its
current state, with no history. Rows are in copy-on-write chunks of 32 with cached hashes. Clients do
not get manifest hashes, which would about double a shard's row.

Measured bytes for a client:

| | 64 peers, 1,024 shards | 4,000 peers, 65,536 shards |
|---|---|---|
| Empty epoch | 788 | 789 |
| 169 activations | 4,316 | 5,985 |
| Stored snapshot | 32,477 | 2,588,625 |

The 2,000 activations took 9 epochs and 63 MB of messages among the 13 authorities. CPU times were
taken under a load average above 20 on 2 cores, and are not usable.

## Changes of authorities

| Signers required from a trusted set | Old keys that forge a directory | Replacements per proof (estimate) |
|---|---|---|
| 9, with a proof for every set | 9 | 1 |
| 7 (chosen) | 7 | 3 |
| 5, as in Tendermint's light client | 5 | 6 |

Five is enough within the fault budget, but the keys of departed volunteers can be collected later.
Measured: after all 16 founders of a network were replaced (205 epochs, 16 sets), a sync from genesis
took 10,878 bytes. Proofs still grow with the number of replacements.

## Rendezvous score

The genesis table needs 65,536 x 3,500 = 229 million scores. At an estimated 80 ns for keyed BLAKE3
that is 18 s, so the score is now the SplitMix64 finalizer over two BLAKE3 outputs. No peer chooses
either input. A test checks that seats stay evenly spread.
