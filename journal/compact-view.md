# A client's compact view

**Problem.** At 4,000 peers and 65,536 shards a client held 2.6 MB of rows, each of which lasts 33 minutes. A returning device downloaded
nearly all of it before it could check in, which takes 55 s at 384 kbit/s, and started again after any interruption.
A new device first computed all 65,536 founding committees. A load generator with 1,200 such clients ran out of CPU time, so they shared their epochs, which hid the cost.

## Method

`directory/view/churn_model.rs` runs the log's own rules without consensus: 4,000 peers, 10% of them replaced an hour, an onion key every 55 minutes, and each handoff
after a uniform 0 to 16 s. A tenth of the addresses are IPv6, and a fifth have a random port. It first replaces 95% of the founders and draws the configuration numbers
of 30 days, and then runs an hour with one epoch a second. `docs/client-view.md` has the commands and the current figures. One seed.

## The limit

These bits are random, so no encoding removes them.

| Content | Bits each | Limit (kB) | Measured (kB) |
|---|---|---|---|
| Identity and onion keys | 512 | 256 | |
| Seeds, of which ranks use 8 bytes | 64 | 32 | |
| Addresses | 45 | 22 | |
| Peers in all, with 6 further fields | | 310 | 331 |
| The order of 9 members | 18.5 | 151 | 155 |
| Configuration numbers after 30 days | 7.2 | 59 | 60 |
| Sum | | 520 | 546 |

The goal of 300 kB is therefore below the limit of this protocol. It needs both of these, which change the register and the handoff:

- Members send their identity keys with their receipts, and the view has 16-byte hashes of them: 64 kB less. That does not work for guards.
- A member's index follows from its rank: 151 kB less. Every handoff would then move about 4 fragments instead of one.

## Options, for a client that has nothing

| Option | Bytes (kB) | Why not |
|---|---|---|
| Whole rows (before) | 2,684 | |
| Pack each seat in 12 bits | 1,297 (sum of measured tables) | Too large |
| Send orders and numbers, expand all committees, and check the old hash | As the next row, without a new rule | Expanding took 0.8 s of CPU time, and 229 million scores need at least 0.15 s, and the guard needs as much to encode it. It grows with peers times shards, so 100-fold in a network of 10 times the size. The client still holds 8.5 MB |
| Certified summaries and exceptions, with 32-byte seeds | 663 (computed) | Too large |
| The same with 8-byte seeds, and other extension tables as whole rows | 605 | The designated peers alone took 43 kB, which I had not counted |
| **The same with those tables packed too** | 567 | Chosen |
| The same after the relay core added each leaf's exits | 582 | Today. As whole rows the exits take 36 kB |
| Only the peers | 352 (computed) | A write needs each member's index, and reclaiming needs the number |
| Verify only the chunk that a lookup needs | | A guard could falsify some chunks, and see which one makes the client fail |

Each step's own gain before the relay core, in kB, by the client's absence:

| Absence | Whole rows | Summaries, packed by column | Also without the identities that the client has |
|---|---|---|---|
| 2 minutes | 172 | 35 | 29 |
| 10 minutes | 655 | 130 | 103 |
| 1 hour | 2,177 | 435 | 337 |
| Since genesis | 2,684 | 578 | 567 |

Shortening the seeds by a rule keeps a client's peer table equal to a peer's. A separate projection for clients would have saved about 20 kB more, but every
function of the table would then have had two inputs that can disagree.

## Which peers the computed committee is drawn from

The obvious choice is placement's candidates. But they change before any seat does: when a fifth of the peers fall silent, nearly every shard becomes an exception in one
epoch, and stays one if the silence is a partition that heals. The peers that hold a seat change only with activations, and include every member, so an exception is just a list of peers to skip.

| Shards with an exception | Seat holders (chosen) | Candidates |
|---|---|---|
| Planned churn, two samples | 360; 714 | 303; 832 |
| 5 times that | 1,367; 1,604 | 1,319; 2,132 |
| A fifth of the peers have just fallen silent | 4,874 | 53,460 |
| 16 s later, with over half of the shards handed off | 37,677 | 19,455 |

**This is a trade, and neither side keeps 600 kB during a mass repair.** The snapshot reached 835 kB, because a departed peer is skipped by every repaired shard until it has lost its last seat.
Seat holders won because their exceptions arrive at the rate of handoffs, and because the rule does not depend on how placement changes. Coding an exception as ranks instead of IDs would cut it to about 2 bytes.

The cost is at the authorities: an epoch in which a peer gains its first seat scans all shards, in 23 ms. Other epochs take 1 ms more.

## One array, not chunks

The other tables are hashed in chunks of 32 rows. A client that verifies every 37 s finds 1,200 changed shards, which touch 91% of the kilobytes of the summaries. Those
are therefore one array of 512 KiB, which is copied and hashed whole. Every peer pays that too, in each epoch with an activation.

## A client's time

The limit for the update before an operation is about 1 ms: 9 signatures (0.35 ms), copying and hashing the summaries (0.2 ms), and the 45 changed chunks of peers (0.4 ms, computed).

| Medians of three runs | After 36 s (ms) | Memory (MiB) |
|---|---|---|
| Whole shard table, one update | 13.0 | 8.5 |
| Compact, each of 36 pushes verified | 27.1 | |
| Compact, only the last verified | 2.7 | 2.1 |

So the compact form alone would have been slower than before, had the client verified every push. The profile of the rest is flat: hashing 16%, signatures 17%, allocation 15%, and the exceptions' table, in which most rows are inserted and removed again before anyone reads them.
With one further update and the topology, 32 operations a second take 0.11 of a core, so I stopped there. In a run of 320 peers, 1,200 clients with their own views took 0.5 core in all.

A new process was slow because of the genesis, not the checkpoint: computing the founding committees took 729 ms, and loading the table 26 ms. A compact genesis computes none.
What remains is parsing `network.toml` on each start, which takes 21 ms, and would take a second stored form to avoid. No `get` has been timed on 4,000 real peers with this view.

## Resuming

A cached snapshot with an offset would resume only at the same peer, and only for minutes. But a device that returns after months has lost its guards, and asks a random
bootstrap peer each time. Every row already has the epoch of its last change, so a request instead says up to which row it has which epoch, and any peer sends the rest and what
has changed since. In the test, a download that is cut after every third part takes under 25% more bytes. Parts cannot be verified alone, so a failure after resuming is retried from the start at the same peer.

## What still exceeded 600 kB

- Proofs of the authority sets. The model's 46 changes took 11 kB. If designated machines leave as often as volunteers, there are 30 changes a day, and the
  margin lasts about 2 days. The groups are asked for a checkpoint after 1,000 changes, which is 240 to 400 kB. Only more frequent checkpoints remove that.
- A mass repair, as above. Peers with full stores also collect exceptions, up to 169 each.
- Peers that joined before version 5 keep 32-byte seeds. A network that is all IPv6 needs 43 kB more, and the numbers of a year 15 kB.

**Later.** The proofs now come in parts, which resume like rows. For a mass repair I computed two codings, and built neither: a mask of the skipped ranks takes about 115 kB at the worst moment, and ranks among the departed
peers about 40 kB, for 50 to 100 ms of the guard's time for each snapshot. Both leave the view above 600 kB, because it has 582 kB without them.

## Under 600 kB in a mass failure

The same model, with a fifth of the peers silent for 16 s and then removed. Each figure is the largest snapshot, in kB.

| Step | Planned churn | Mass failure |
|---|---|---|
| Lists of skipped peers | 582 | 850 |
| A 16-bit mask of ranks, with one bit for all departing peers | 596 | 621 |
| Also no onion key of an inactive peer, and no times that only validation reads | 592 | 586 |

The builds between the first two rows differ in more: the small tables grew, and placement now waits in a mass silence. The masks alone add about 0.6 bytes for each repaired shard.
The departing bit has a price at the authorities, which rescan the masked shards when a peer's status changes. I had expected the omitted times to save 16 kB, and they saved 7.
Join codes would have added a computed 14 kB, so clients get only a hash of them and of four other tables. Seeds of 5 bytes would save 12 kB more, and were not needed.

The margin is 5 kB at 5 times the planned churn, which about 15 further changes of the authorities use up.

## A new process

A small `get` takes a QUIC handshake, one round trip for the update, and one read, which has the record's size from the index. With the 31 ms of local work that is about 0.2 s plus a read at an 80 ms round trip, by
count, so the goal of 1 s needs a median read of 0.8 s. Sending the client's epoch in the handshake would save 80 ms, but would show it to the network, which could link two connections by it.
