# Splitting a shard: the rules, and the plan

The product does not split shards yet. This entry has the design that the models support, and the changes that it needs.

## Problem

Genesis fixes the shard count. Planned for 16 peers, a network holds at most 307,200 records. Planned for 4,000, its 13 idle founders saturated 4 cores.

## Options

| Option | Assessment |
|---|---|
| One handoff deals each half to its child's own committee | The first design. It needs two targets, two manifests and two sets of signatures in one entry, and 9 newcomers without fragments. The model also refutes its sealed reads (`SeatChildSeparately`): the parent's members never act in the high child, so nothing stops them. |
| Children keep the parent's ranks for ever | No data moves, but 256 committees would hold everything on 4,000 peers. |
| **Split in place, then move** | Chosen. One ordinary handoff has one target and one merge. Both children start with those seats. The high child then reaches its own committee by ordinary joins, which copy before they are seated. |

It costs more handoffs: at most 2 joins fit in one, so the high child needs up to 5 more. The copied bytes are the same, half of the shard.

## Rules

A shard's *modulus* `m` is the count under which it was formed, and it owns the hashes that equal its ID modulo `m`. Shard `s` splits into the *low* child `s` and the *high* child `s + m`.

| | Rule | Planted defects | They cause |
|---|---|---|---|
| 1 | One entry activates both children, with the same seats and the next number of the parent | `ActivateChildAlone`, `SeatChildSeparately`, `RestartNumbers` | A cancelled release fires; a stale read; a deleted record returns |
| 2 | A record's shard is the finest existing one. The groups decide a doubling only when the last is complete | `LookUpByDecidedCount` | No owner |
| 3 | A member serves a record only if the modulus of its *seat* gives it that record | `ServeForeignRecord` | "Not found" for a saved record |
| 4 | A merge checks each commit by the modulus of the configuration that it *names*, and keeps only the records of its own shard | `CheckSealByDecidedCount`, `MergeForeignCommit` | A lost write; one liar makes the sibling fire a cancelled release |
| 5 | A certificate, a commit or a fallback of an ancestor counts in every descendant | `DropParentCertificate`, `FallbackUnderOwnId` | A check-in is saved after the firing; a lost record |
| 6 | A member stops the parent's sealed reads before it acts in, or seals, *either* child | `AnswerAfterStepInChild`, `AnswerAfterSealOfChild` | A stale read |
| 7 | A holder erases an old configuration's share only on the reports of the shard that owns that record *now* | `EraseAfterOwnShard`, `EraseAfterChildren` | A lost record, with 2 liars and one departure |
| 8 | A day's feeds use the last count whose splits were *complete* before that day. Entries stay in the low child | `UseDecidedCount`, `ChangeCountAtDecision`, `ChangeCountWithinDay` | An envelope that no scan finds |
| 9 | A feed attestation signs the count of its day | `OmitCountFromAttestation` | A guard hides an envelope |

Four of these correct the first design.

- "Erase the parent when both children are complete" is not enough. After a second doubling both can be complete while a grandchild still needs the fallback (rule 7).
- "Feeds keep the count of their day" is not enough. A guard can show a recipient an epoch in which the root's shard has split and another has not. That view has the old count for tomorrow, and a current committee
  truthfully attests that it holds nothing of the feed (rule 9).
- The count of a day must wait for the last split, not for the decision, or entries would have to move (rule 8).
- Firing proofs need no count. They name their signers' configuration, so a feed member only has to check that the shard exists.

## Models

```sh
cargo test -p tiwa-lab --lib model::split -- --nocapture
```

| Model | Covers | States |
|---|---|---|
| `records.rs` | A write, reads and a due release of one record of either child; 4 liars; any stale view; a handoff before the split and one after it in each child. Five liars break it | 113,783 for each child |
| `lineage.rs` | Two doublings and 3 further handoffs in any order; fallbacks, erasure and reclaiming; 2 liars and one departure | 39,656 |
| `feeds.rs` | Two doublings over 3 days; full feeds; a recipient with any earlier view | 3,280 |

They omit merges of 5 or 6 seals, late seals, abandonments, rollbacks, replicas and fragments. The plan therefore splits only a shard that awaits no earlier member and is not abandoned, rolled back or restored.
A split can still end with unconfirmed records, which rules 4, 5 and 7 must then carry. The simulator has to show that.

## Already in the code

| Preparation | Where |
|---|---|
| Seats have a modulus, and writes and reads find their seat by it (rule 3) | `placement::iter_possible_shards`, `Member::open_record`, `ReadServer::open_seat` |
| A commit is checked by the configuration that it names (half of rule 4) | `placement::owns_record`, `CommitTable::insert_commits` |
| Feeds ask for the count of their day, and attestations sign it (rules 8 and 9) | `FeedId::get_shard_count`, `FeedAttestation` |
| Firing proofs ask whether their shard exists | `Directory::has_shard` |
| The lookup skips shards that have not formed (rule 2), and the compact view can omit them | `Directory::find_active_shard` |
| The store clusters pieces by the low bits of the hash, under no shard ID, so no fragment is rewritten | `disk_store.rs` |

`Directory::get_shard_modulus` and `get_feed_shard_count` return the founding count until step 1 gives them a history.

## Plan

**1. Directory** (`directory/split.rs`, new; about 150 lines).
- Append `ParameterChange::DoubleShards`. It is valid under rules 5, while no shard is unsplit and the count stays within `MAX_SHARD_COUNT`. It doubles `Parameters::shard_count`.
- Append `TableId::Doublings`: one row for each, with the count of unsplit shards and, once that is 0, the first feed period. That is `compute_period(log_time + 2 * PERIOD_MARGIN_MS) + 1`, because members accept entries a margin early.
- Append `TableId::Splits`, keyed by the high child, with its first configuration number. Only peers need it, but extension tables are public, so pack it in `view/extension_rows.rs`. `get_shard_modulus(id)` starts at the modulus under which `id.shard` was formed, and doubles it while the row of `id.shard + modulus` has a number of at most `id.number`.
- Append `Entry::Split(Activation)`, signed in a domain of its own over the proposal and both children's manifest hashes. `validate_activation` is shared. It calls `set_shard` and inserts an `ActivationRecord` twice. In `node/pool.rs` it has the parent's subject.
- Add `iter_shards`, and use it for each `0..shard_count()`: `view/committees.rs`, `cluster/pending_changes.rs`, `operator/{health,capacity,proposal}.rs` and the lab. `handoff/host.rs` has two `< shard_count()` checks, which become `has_shard`.
- The high child's members are not its top ranks, so no skip mask describes them, and the view has an exception that lists all 9 until the joins end. Pace the splits, or a client downloads one for half of all shards.

**2. The handoff** (`handoff/split.rs`, new; about 200 lines).
- `Shard`'s causes get "the shard is unsplit and clean", at the priority of a join. Admit no join in that handoff. Start it only if the shard's index is within a window above the count of finished splits, which paces step 1's exceptions.
- The coordinator's proposal gets `is_split`. Signers accept it only while their directory says so, and still accept an ordinary one, so that a repair never waits.
- `Manifest::split(modulus) -> [Manifest; 2]` partitions `records` and the release states by `owns_record`. It gives the feed entries to the low child, copies `unresolved` to both, and sets the high child's ID. The merge and the resharing run once, unchanged.
- A signer stores `Row::Manifest` and `Row::Shares` under both children's IDs before it signs. `iter_new_seats` then creates the high child's `Shard` as for any new seat, and `accept_manifest` installs each half. It passes `get_shard_modulus` to `start_serving`, as does `escrow/mod.rs`.
- The merge drops a commit or release evidence that the target shard does not own (rule 4). It must drop it and not reject the seal, because an honest late seal of the parent lists both halves.

**3. Old holders** (`handoff/split.rs`; the largest risk).
- When a peer sees that shard `s` has split after a configuration that it holds, it *forks* that configuration: it copies the high child's rows and the metadata rows to `(s + m, number)`, syncs, and reduces its own to the rest with `retain_records`. `copy_foreign_configuration` has the copy. Do it in `ShardHost::handle_directory`, once for each missed doubling, and only after the sealed reads have ended.
  Rule 7 then holds with no change in `retirement.rs`: each child asks its own members, and erases its own rows. A replica's rows fork in the same way.
- Signed values keep the parent's ID. So `get_configuration_id(number)` stays the key in the store, and `Directory::find_ancestor(shard, number)` gives the ID in seals, dealings, `Dependency` tags and certificates (rule 5). The comparisons are in `durable.rs` (`RecordScan`), `dealer.rs`, `late_signer.rs`, `salvage.rs` and `release/evidence.rs`.
- Until the fork, the low child's retirement must not erase the parent, and the high child's `Prepare` must trigger the fork early. That first ends the parent's sealed reads, or moved records would read as absent.
- Move the fragment ledger's entries with their records, or erasing the low child deletes the high child's pieces.

**4. Reads and clients** (about 40 lines).
- `ReadableSeats::{add_seat, record_target, stop_earlier_reads}` use the ancestor's ID where they now assume the same shard (rule 6).
- A running operation looks its shard up again at each new view, and `handle_configuration` accepts a descendant. `register/message.rs` compares shard IDs to recognize a later configuration; it must compare numbers.
- A reader accepts a carried commit whose proposal names an ancestor. A device's stored loss marks are by shard, and so are `AbandonedShards` and its like: copy those rows to the high child in step 1.

**5. Commands and tests.** `tiwa network propose double-shards`; unsplit shards in `network status`; the lab's fault `double_shards`. In the simulator: each planted defect above, a split during a departure, a holder that is down for both doublings, and a crash inside the fork.
In virtual time: a loaded cluster doubles twice while peers fail, with a pending release and an old envelope. `Genesis::log_time_ms` starts it a minute before the end of a day.
