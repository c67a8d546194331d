# Review of the register, the handoff and the store

Model-reviewed, by a model that wrote none of this code. All findings but one come from reading, and sizes are computed from field widths. Disabling the fixes failed `accomplices`, `late-skips`, `forged-records`, `stalled-copy`, `request-flood` and `staging-full`. The review found no stale read, no panic from a message, and no subshare leak through complaints or repeated dealings within the fault budget.

## One liar could choose 2 seats

Dealers accepted any 2 skipped peers after 6 s, so that honest coordinators could finish first. With 3 liars seated and 2 next in rank, that gave the liars 5 shares. The delay failed in three ways:

- A `Seal` request started the delay but no handoff, so no honest coordinator ran.
- A `Copying` reply stalled honest coordinators for 120 s.
- Signers never checked the skipped peers, and a seal does not name its target. Seals for the right committee could be proposed, to the 7 members that stay, for another.

| Option | Assessment |
|---|---|
| A longer delay, and a handoff request with it | Three liars can stall past any delay. |
| Name the target in the seal | Closes only the third way. |
| No skipping | An unresponsive member that stays in the directory keeps its seat. |
| Each dealer and signer probes the skipped peers | Chosen. A skip takes 4 s longer. A liar that answers probes keeps its seat, so the coordinator falls back to 7 or 8 members. |

`accomplices` missed this because it waited only 2 s after its request. It now repeats the request for 12 s. `late-skips` and `probes-only` are new.

## Other fixed faults

| Fault | Fix | Test |
|---|---|---|
| The limit on an encrypted part counted 32 bytes a share, but the encoding has 33. From about 1,456 held versions, which one client can stage, every honest seal was rejected and the shard stayed sealed. Reading missed this: `full-shard` failed once the limit followed the share count. | 33 bytes. | `staging-full` |
| A liar signs commits with its own owner keys. Each handoff added 1,200 to the manifest, until no newcomer could fetch it. | The merge omits the new records of a seal beyond the shard's capacity. | `forged-records` |
| With over 1,200 records in a manifest, overwriting them made every honest seal invalid. Over 1,500, dealers omitted saved records. | Members bound the records in their seal, and the limits follow the carried records with content. | `overfull_shard_accepts_only_writes_that_fit_in_a_seal`; none for the raised limits |
| One liar kept a sealed shard waiting for its copy for 120 s. | With 7 offers, a sealed coordinator waits 8 s. | `stalled-copy` |
| A damaged table page survived restarts, since opening reads only the key indexes. | A failed write marks the store for recovery. | `restart_replaces_a_store_whose_write_hit_a_damaged_page` |
| A cleanup on a damaged page blocked all later ones. | It is dropped. The next commit or handoff removes the version. | `failed_cleanup_is_retried_unless_the_store_is_damaged` |
| Inventory and fragment requests had no limit. | A token bucket for each requester. | `request-flood` |
| Encoded record states, with shares, were not zeroized. | They are, apart from buffers that the encoder outgrew. | None |

## Two liars and one departure

| Fault | Fix | Test |
|---|---|---|
| A coordinator omitted 2 of 5 honest holders' seals, so the record stayed unconfirmed while a third holder left. | Signers wait for a takeover. | `omitted-seals` |
| A leaving peer erased without confirmations. | Signers send it their status with their signature. | `withheld-shares`, `departure` |
| Members without shares waited 5 s. | No wait after a change of seats. Without any wait, one liar could keep a shard sealed. | `withheld-shares` |
| An audit ignored inventories while it confirmed an earlier one, so a liar's replays hid a missed write indefinitely. | Reports are merged, and a peer that resumes audits early. | `replayed-inventory` |

Announcing each commit to other members would find missed writes sooner. It was rejected because the timing of those messages on direct links would date writes.

## Message size

A client that committed different records to each member pushed a proposal over 4 MiB, which blocked the shard. The merge cannot omit a commit that only one seal names, since with 4 liars it may be saved. Splitting needs reassembly buffers as large as the message. The limit is therefore 15 MiB, and `message_size.rs` asserts the computed worst cases: 15.3 MB for a proposal and 12.2 MB for an inventory. `disjoint-records` tests the client's case. Three related changes have no test: a complaint's evidence cannot be padded, late seals that do not fit are omitted, and large proposals are repeated less often.

## Open problems

Those about withheld shares, seals and signatures, departures and repeated requests are in [handoff-obstruction.md](handoff-obstruction.md).

- **An owner can delay erasure** with a commit that few members hold, while enough old members are absent. Any 4 peers still learn nothing, but the old shares are not refreshed.
- **Shares of a manifest that was not activated** stay until the next configuration is erased, since they have its storage key.
- **Untested:** the encodings of manifests, complaints, sealed parts, fragment IDs and the handoff's disk rows.

## Test changes that followed a failure

| Change | Verdict |
|---|---|
| `late-seals` | Right: 3 shares cannot be recovered. As strict on staleness. It skipped the erasure check in both branches, and now runs it in the recoverable one. |
| The erasure check skips unlisted peers | Weaker. It exempts a documented limit that the product still has. `departure` covers peers that leave on request. The exemption has since been removed. |
| `returning-liars` waits for the holders | Right, and as strict: the refusal and the final reads are still required. |
| `returning-liars` allows 2 handoffs instead of 1 | Slightly weaker. It catches a loop, but does not check that the second handoff changed a seat. |
| The model's late receipts | Right: it matches `sign_receipt`, and liars still sign everything. |
| Planted deferred sync | Right, and stricter for 2 peers, which now never flush. The assertion is unchanged. |
| Planted stale read | The history has no earlier form to compare. The present tests are sound. |
| Staging tests | Right and stricter: the bound is still 17 versions, and a refused read became a required value. Eviction of incomplete versions has no test. |
| The staging test expects `NoCapacity(StagingFull)` instead of `Refused` (judged by another model, as is the next) | Right and stricter. Only 6 members answer, so `Refused` held for any reason. The new value needs 3 refusals for a full staging area, and the reads that follow are unchanged. |
| The command-line test of damaged stores expects repair instead of named members | Right, since a restart now recovers the store, but not as strict. It adds a check of repair and dropped the only command-line check of `faults` and the warnings. `members_with_damaged_stores_are_named` restores those assertions, on stores damaged while their peers run. |

## Seeds that failed

Seeds 1 to 10,000 of the fixed-committee simulator pass. Seeds 1 to 1,150 of `withheld-seals`, `withheld-parts`, `competing-coordinators`, `accomplices`, `spanning-writes`, `returning-liars`, `hidden-holders`, `network-restart` and `random-churn` make 10,350 runs, of which 6 fail, all in `withheld-parts`. [handoff-obstruction.md](handoff-obstruction.md) has their causes.
