# A peer's memory under churn

**Problem.** Real peers [still grew](copy-then-seat.md#memory) after 21 minutes, and no run had been long enough to show a plateau. Virtual time allows longer ones, with all peers in one process.

| Test | Resident memory of 12 peers | Result |
|---|---|---|
| `resources_stay_flat_…`: every peer is replaced 50 times | 212 MB from round 4, and 216 MB at the end | Passes, but no peer lives longer than a round |
| `memory_of_lasting_peers_…`: 12 peers stay, and 4 others join and depart in each round | 175 MB at round 30, 199 at round 60 and 224 at round 99 | **Fails** |
| The same for more rounds | 229 MB at round 110, at the same slope | Stopped after round 134 |

The growth is about 50 kB for each lasting peer and round. The first test shows that the harness keeps little of a departed peer.

**A wrong guess** was that the signature caches would be full a few rounds after the hundredth. The test was lengthened for that, and is restored.

A heap profile of rounds 122 to 134 lists what was allocated and not freed. It cannot tell growth from live buffers, which are most of its 56 MB. Two entries are caches that were still filling, and together are about half of that period's growth:
the onion keys' record of opened circuits (2.1 MB), and the verified signatures (1.7 MB). The rest is not isolated. The test also decides no checkpoint, so the proofs of authority changes grow by 1.2 kB a round.

**Flat memory is not shown.** The next step is the difference of two heap profiles, in a run that outlasts an onion key.
