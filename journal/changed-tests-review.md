# Review of the tests and promises that changed since `0c7fafb`

A fault test's limits, timing, workload and seed must not change to get a pass, and a replacement must be as strict. This is model-reviewed, by a model that wrote none of the changes.

## Method

The review read the diff from `0c7fafb` to `8610e71` for every test, fixture, fuzz case, simulator script and adversary analysis that existed, and for the promises, the architecture and the threat model.
It ran no test. A script compared the names of the Rust tests at both commits, and the bodies of those that had moved.

Of 859 names, 16 are gone: the generator of the checkpoint fixture, and 15 that are accounted for below. Every test that the README and `docs/` cite exists. The history checker and the existing workloads are unchanged.

## Eased tests

| Test | Commit | Change | Status |
|---|---|---|---|
| `version_1_fixture_opens` | `f790acc` | The released `vault/fixtures/v1/checkpoint` was overwritten, in a commit on another subject | Restored in `357ec7e` |
| Every test of real peers | `ef2a07c` | A tmpfs removes all sync latency, and was added after 2 failures. The higher priority only replaces running alone | The churn tests use the disk since `34343f0`. The others still do not |
| Callers of `set_issuers` | `9561cdd` | Waits 2 s more, because a refill on an older view returns no token and no error | Since `34343f0` only such a refill is repeated, after 1 s, and the limit is documented |
| `any_order_of_frames_yields_each_circuit_in_order` | `3493b2c` | Dropped. Its successor loses 5% of packets, but never shuffles 200 frames | Restored in `d5609a2` |
| `forged_suspects_start_probes_with_5_authorities_but_not_with_4` | `84ea4e1` | Its victim is now a relay, because one report starts probes of a leaf | By design; see the promise below |
| `four_authorities_that_relay_nothing_block_no_entry_or_verdict` | `84ea4e1` | Unchanged, but its peers have 26 neighbours and a leaf has 4 | Open, and stated in the promises |
| The simulated adversaries | `84ea4e1` | Core queues are 73% used instead of 50%, which adds noise. Relays' frames were 32% used on 320 peers | The observer's score is the same at 32% (`ebd9e67`) |

## Weakened promises

| Promise | Commit | Change | Status |
|---|---|---|---|
| After an outage the owner has 2 minutes | `99b307e` | Any circuit is a guard's heartbeat, and a relay can open one. One hostile relay can hide an outage of guards that the directory lists as active. That took a guard or a member | Guards sign heartbeats since `cc03d3b`. A relay can still hide 30 s, or more in a stalled directory, which is stated |
| The same | `b96cc78` | An outage of the guards in the last 10 s of a grace period does not renew it | Stated since `cc03d3b` |
| What a member learns of an owner's records | `236f968` | One member of a catalog page can relate records by their creation, with [odds](catalog-pages.md#what-a-member-sees) of up to 38% | Stated since `8610e71` |
| 99% of short replies return after equal times | `70e1858` | Up to 20% can miss the first slot | Stated since `ebd9e67` |
| Four authorities and two groups cannot start probes | `84ea4e1` | False for a leaf | Stated since `ebd9e67` |
| The user's link and one relay link few records | `84ea4e1` | 19% instead of 1.5% after 100 reads | Stated |
| An observer of all links is near chance | `84ea4e1` | Top-1 still is. True positives rose from 2.2% to over 10% | Stated |
| A client fetches a changed shard before it starts | `858fe10` | Its view can be 5 s old | Stated |
| An audit finds a lost row in 2 minutes | `a244525` | 10 minutes for an unchanged record | Stated |

## Changes that are as strict

| Test | Commit | Why |
|---|---|---|
| `avoided_members.rs`: 3 names gone; its known issue; `device_finds_promoted_guards_…` | `db6896e` | Devices omit no member now. `guard_outages.rs` has the same outages, with 2 members down instead of 1 and 25 s instead of 50. `address_exposure.rs` asserts the 60 s delay, also across processes |
| `device_without_guards_sends_no_request_…` | `db6896e` | Observes 120 s instead of 60, and lost a clause with which it could pass without an exposure |
| `avoided_peers_of_an_earlier_release_load` | `db6896e` | Deleted with its file, which mattered for 60 s. An upgrade within that time ends the avoidance |
| `heartbeat_that_left_its_guard_…`, `long_silence_of_all_guards_…` | `99b307e` | The same bounds, with heartbeats after the outage. The case of one guard moved to `outage_of_all_guards_but_one_delays_no_release` |
| `replacement_of_a_silent_member_beside_2_link_outages_…` | `1c22e7e` | The handoff ends 1 s sooner. The faults and the assertions on the release keep their times |
| Three tests in `rollback.rs` | `858fe10` | A crash, instead of an idle connection, leaves the device without a proof. The same assertions |
| `overloaded_member_refuses_circuits_and_recovers` | `bd59921` | Slower links, so that admitted load still overloads the member. The same assertions |
| `link_rate_follows_median_utilization`, `only_saturation_is_reported_…` | `bd59921` | That rule is gone. `link_rate.rs` tests its successor, and the old verdict in old logs |
| `slow_findings_exclude_a_bounded_number_of_relays` | `84ea4e1` | 8 reporters instead of 3 reach the new threshold. The same bound |
| `paths_have_three_or_four_links_…`, `ring_traffic_…`, `links_follow_the_ranking_…`, `ring_link_proves_…` | `84ea4e1`, `3493b2c` | Ported to the core and the link loop. Only the comparison of entry relays with a reference ranking has no successor |
| The controls of the origin analyses | `84ea4e1` | At most 2 links, since a member's exit no longer depends on the guard. They still show that the analysis can succeed |
| The reply slots' expected values | `34ad15c` | Shifted by the 25 ms margin |
| `loss_shrinks_the_window_only_if_it_is_frequent` | `e155256` | Must tolerate 5% loss instead of 2% |
| `removal_erases_the_name_from_the_catalog` | `236f968` | Searches the page's bytes for the name |
| `every_churn_scenario_keeps_the_promises` | `ef984fe` | One test a seed, with the same seeds and assertions |
| Seven expected failures that now pass, among them the renamed `ledger_forgets_void_vouchers` | Several | The same faults and limits. The sealed shard's case of a join stays an expected failure |

## Second review: from `b3826db` to `e74f20f`

This too is model-reviewed, by a model that wrote none of the changes. A script compared the bodies of the Rust tests, and the diffs of their helpers were read. Only the restored checks and the tests of incremental saves were run.

| Looser test | Commit | State |
|---|---|---|
| `largest_root_fits_in_a_record` was deleted | `f22d14e` | Restored for trees |
| `lost_chunks.rs` no longer pinned the stored root and its chunks' owner keys | `f22d14e` | Two unit tests pin the earlier format and the tree |
| `largest_index_fits_in_a_record` omitted the locked releases | `aaa09d1` | It includes them |
| Nothing asserted that the first reply slot covers unequal delays | `badf907` to `4848d16` | Restored |
| The flood of short messages would pass if a long one took every cell | `b92c7b7` | Restored |
| A slow relay on 15% of the circuits raised the first slot to at most 485 ms. One on 8% now raises it to its maximum | `bc63376` | Restored: the slot is 425 ms, since [it ignores circuits that it cannot hide](send-gate.md#the-first-slot) |
| `copies_that_a_healed_partition_made_obsolete_…` asserted no handoff, and now equal seat counts | `387863a` | Intended: a vacancy is filled before its copy. `newcomer_requests_no_fragment_once_…` covers obsolete copies, and `copies_that_ended_penalties_made_obsolete_…` again allows no handoff |
| `newcomer_that_falsely_claims_progress_…` required a handoff within 5 minutes | `387863a` | Its message is gone. The successor tests a false completion and repairs, but no other join beside it. `false_reports_of_a_complete_copy_delay_another_join_…` now does |
| The ignored test of 500 MB counted 100 progress lines | `f22d14e` | Not restored. `reporter.rs` checks progress on small transfers |

- **As strict:** the other cell, frame and tampering tests; the sealed-read model, which has more defects; the token, relay and overload tests; and the vault tests whose content grew so that it still takes a chunk. The slow joins have limits of 10 and 30 s instead of 180 and 660.
- **The lab:** a write counts as crashed only if it is still open when the log is taken. The round-trip analysis is told more than before. Users connect gradually, so a run no longer has a burst of handshakes before its load.
- **Known issues:** each removed row has a passing test, except that of slow newcomers in all 9 seats, which is tested with 4. Two rows that were out of date are corrected.
- **Stored formats:** no change alters what a release stored. Seals are not stored, and check-ins, wallets, ledgers and the release index keep their earlier encodings. Two cases were only read, since no fixture has them: an unfinished handoff, upload or download, and a log of version 4 whose activation defers all newcomers.
- **A lost edit, found by reading and fixed:** `get --update --exclude` counted the excluded paths as downloaded, so the next save reverted another device's changes to them.
- **A blocked collection, found by reading and fixed in `742f6aa`:** a seized device has the read key of a locked release. By repeating one read number it could raise the record's [debt](hot-records.md) without limit, and members then refused its recipients too.

## Third review: from `a00e158` to `6e6b542d`

This too is model-reviewed, by a model that wrote none of the changes. It read the diffs, and a script compared the bodies of the Rust tests. It built and ran nothing.
It did not read the directory's tree and consensus changes, guard failover, or the lab's new measurements.

### Faults found by reading

| Fault | State |
|---|---|
| A check-in with a revoked key, between the revocation's write and its second query, was stored with the key's latest time. The owner then repeated it as a postponement of 10 years. The model had that step, but no property that covered it | Fixed in `6408c36b`, with a test and a planted defect |
| `mv` dropped the offset of revocations when it set a release twice, so a concurrent check-in postponed that by years | Fixed in `1401011a`. No test |
| `phrase replace` did not report the releases that a thief had cancelled, and erased the evidence | Fixed in `6408c36b`, with a test |
| `phrase replace` did not move a release whose name a thief had erased from the catalog. It would have fired | Fixed in `6408c36b`. No test |

| No fault found | Why |
|---|---|
| The escrow's secrecy | A mask depends on the sharing, the recovered index, the pair and all 5 keys. A helper accepts only keys of holders. A peer's index depends only on the configuration, its group and its key |
| Statements | A cancellation and 6 finalizations share 5 witnesses. A suspended member neither votes nor serves reads. A replica's seal counts towards no threshold. The model matches these rules, but treats the witnesses' decision as one step |
| Companions | After a firing, successors and renames get no write access to its chunks, and ledgers hold only masked secrets |
| Deferred tokens, join codes and delegates | No commit is accepted without an admission. A delegate's key signs only codes and their revocations |
| Stored formats | The changed tree root, release index version 2 and baseline did not exist in `0c7fafb`. Enums only grew. New fixtures cover the two cases that the second review had only read |

### The four looser tests of the second review

| Test | State |
|---|---|
| The first slot beside a slow relay | Restored in `c68adb0f`, for round trips over 850 ms. A relay that takes 800 ms still raises the slot to 825 ms |
| No handoff after obsolete copies | Restored in `58e3eb58`, with ended penalties instead of a partition |
| A join beside false claims | Restored in `b78ed871`, with a limit of 10 s |
| 100 progress lines for 500 MB | Restored in `84607910`, for every command that transfers that much |

### Looser tests

| Test | Commit | Change |
|---|---|---|
| `returning-liars` | `b78ed871` | Allowed 3 handoffs instead of 2. Restored in `2ac9193f`, so 3 of 32 seeds [still fail](copy-then-seat.md) |
| `check_in_fails_for_a_lost_record_in_a_confirmed_shard` | `facfb99a` | Waits 5 s after a failure. The assertions are the same, and a view may be that old. Nothing now tests the answer within those 5 s, which is a refusal |
| `core_grows_from_13_to_31_relays_…` (new, ignored) | `2c0331f3`, `62200666` | Withdrawn as failing. It returned with records of at most 48 KiB, a fixed rate and 14 s instead of 20. With larger records guards refuse reads |
| `memory_of_lasting_peers_…` (new, ignored) | `7ef9afba` | Compares rounds 190 and 250 instead of 50 and 90, so it no longer bounds the earlier growth. Since restored, and [failing](memory-under-churn.md) |
| The escrow's model of durability | `b78ed871` | Tolerated 2 liars. It now needs 7 honest holders, and shows a loss with 1 liar and 2 members that missed the write |
| Recorded traces | `082706eb` | A user without a labelled flow was an error, and is now omitted. Nothing bounds their number |
| `connections_that_lose_most_circuits_are_no_demand` | `12f21ec9` | Deleted with its rule. Its successor tests a guard's pause, and not loss |

### Changes that are as strict

| Test | Commit | Why |
|---|---|---|
| The two tests of a busy network | `0087447d` | The same 40 cells a second, 6 MiB file and assertions, with 40 small files before it |
| The release checkers | `81fdbf9f`, `9cdd2809` | They subtract the policy's offset, and skip writes that report a firing. They also check keys and postponements |
| A fired name refuses an overwrite; a removed release's chunks stay | `81fdbf9f`, `19026fb7`, `59d1099b` | The behaviour changed. The tests assert the new one, and that recipients still collect the fired version |
| The ceiling's times, the pushes every 2 s, the repair window, the early slot, and round trips of a new name | Several | Exact values of the new rules |
| `root_is_not_written_again_…`, `overwrite_conflicts_if_…` | `19026fb7` | Only their set-up follows the shorter saves |
| The round-trip analysis; `handoff_privacy.rs` | `01d658ff`, `e736f3e3` | The observer sees the client's next step, which replaces the told early quorum. The guard also sees overdue circuits and the spread of replies. Its figures are of one run instead of three |
| The escrow's model of secrecy | `b78ed871` | Replaced for the new design, with 4 defects instead of 2 |

Two tests depend on the machine's speed. The busy-network tests still need a chunk of under 5 s to open the window, and the browser's must see a notice that disappears.
The last step of `absence.test.js` expects the warning of a release that fires 2 minutes after the first step.

### Weaker promises

| Promise | Change | Stated in |
|---|---|---|
| A release fires within 10 minutes if a quorum is reachable | During a stall, a returning quorum waits for the directory once 2 witnesses have finalized or are silent | The promises, the README |
| Answers are right with 4 liars | 3 lying witnesses, if the directory has removed the others | The promises |
| Few shards have 5 hostile holders | With 10% of the peers, a stall and cut links, 7% instead of 0.09%, and 55% after 8 hours. Recipients among them can open a release early | Only [the escrow's limits](../docs/escrow.md#limits), not the threat model |
| A missed write is repaired within 5 minutes | 30 minutes with 8 shares, above 160 storage peers | [Handoffs](../docs/handoff.md) |
| Nobody can delete a fired version's chunks | Whoever had the phrase before the firing can keep the companion's key, and delete them later. Before, that needed a root from before the release | Nowhere |
| A seized device postpones a locked release only by repeated check-ins | One check-in, also by a key's holder, now reaches the final deadline. That bound is unchanged | [The reporters' guide](../docs/reporters.md#before-a-trip), in part |
| Every record has a catalog entry | An interrupted creation can leave a record that `ls` omits | [The catalog](../docs/catalog.md) |
| A guard withholds at most 5 s of updates | 30 s while the directory is slow | The threat model |
| Only the guard sees a client's address | A standby does too, whenever the link stalls for about 0.5 s after an operation | [Overload](../docs/overload.md#slow-and-failed-guards) |
| The user's link and one relay name 19% of shards | 21%, and nearly all with 13 relays. An observer's true positives rose from 14% to 20% | The threat model, the README |

The README no longer lists the slow restart of a peer whose syncs take 2 s. `5aca8e33` addresses its cause. One run shows that such a peer now [sheds seats](copy-then-seat.md), and none has repeated the restart.

### After that review

Two seeded tests failed on the last build. Their author changed them or the product, and nobody else has reviewed that.

| Test | Cause | Change |
|---|---|---|
| `three_times_the_capacity_…` | One admitted read ended as busy after 1.9 s, because the guard refused its hedges while 7 originals were open | The product: such a refusal no longer ends an operation. A first version exempted every refusal after one overdue circuit, which kept a large read waiting for 61 s in another test |
| `seized_device_and_phrase_…` | A forged owner key names another record. With 4 shards, the same members hold it one time in 4, and then save it. Failing was a property of the seed | The test: a saved forgery must be of another record, and a new read must show the locked record's version unchanged |
