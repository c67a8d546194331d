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
