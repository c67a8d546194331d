# Checks that changed after a failure

A model that wrote none of these changes reviewed them, and found four that exempted too much. Each was then tightened.

| Change | Was the old check wrong? | The check now |
|---|---|---|
| Erasure in `spliced-fields` (`2c52ec4`) | Yes | Exempts only what the active members still need of a faulty owner's records |
| Reclaimed records (`a59aa30`, `d614e30`, `4574469`) | Yes | Requires two handoffs before an absence, a creation or a dropped check-in |
| 16 shards in the promise check (`dca3645`) | No | Has 208 shards again, and limits refusals |
| The link rate of the lab's final reads (`b6c304a`, `4abe70b`) | Its tick was | Has the earlier cell rate, at the run's own tick |
| `SIGKILL` in the browser test (`ad07f8f`) | Its set-up had become wrong | Is as strict |

## Erasure in `spliced-fields`

The old check forbade every row of an earlier configuration. But if 4 members deal a version and a fifth is absent, that version may be a saved one, and erasing their shares would lose it.
A faulty owner can cause that state with a partial write. `retained_unconfirmed_record_passes_only_if_its_owner_is_faulty` builds it, and shows that the old rule rejects it.

The first exemption passed any record of the faulty owner, and a sole member index, forever. A retained row now needs evidence from the active members:

| Row | Allowed only while |
|---|---|
| A faulty owner's record with a share | An honest member stores a pending version of that record, and awaits earlier members |
| The same without a share | A member lacks that record's fragment |
| The member index alone | Some such version is pending |

`retained_confirmed_record_of_the_faulty_owner_or_a_sole_member_index_is_reported` plants the two rows that passed before. Random runs rarely need the exemption: with it disabled, seed 23,525,
which draws another run since the code has changed, and 1,740 other seeds had no failure of erasure. No test reaches the second row.

## Reclaimed records

The second handoff after a deletion drops its marker and its check-ins, so the old checker rejected correct histories. The first exemption accepted a marker that was lost at any time.
A history now has the configuration of each read that finds nothing, and the first configuration of each write.

| Accepted only if | Planted faults |
|---|---|
| An absent read is at least 2 configurations after the start of a deletion that is not older than any version reported before it | `absence_needs_two_handoffs_after_the_deletion` |
| So is the configuration that saves a new creation, whose generation is at most 1 lower | `recreation_in_the_configuration_of_the_deletion_is_a_lost_update` |
| An ignored check-in ended before such a creation and in an earlier configuration, and the creation replaced no version | `earlier_check_in_counts_if_the_deletion_cannot_have_been_reclaimed`, `earlier_check_in_counts_unless_a_handoff_has_dropped_it` |

**A wrong guess.** The first version counted from the configuration that saved the deletion, and failed 10 seeds, among them 11 of `random-churn`. A write whose commit a handoff
has carried gets its receipts in the next configuration, so its marker has already passed one handoff. The count therefore starts where the write started. The simulator's record clients
count from the first commit, which is exact. For its release clients and for real runs, the bound is too low if a handoff precedes that commit. Those 10 seeds now pass, as do 12 of every scenario, 520 of `spliced-fields`, and 300 each of four other scenarios.

**Cost.** A history that an earlier `tiwa-lab` recorded has no such numbers, so its reads of reclaimed records are violations.

## The promise check

The handoffs of 208 shards once took over 3 minutes on a busy machine, and the check moved to 16. That did not show that the check was wrong, so it has 208 again. Five runs with seed 1 and `--duration 30` were pinned to 2 cores of a machine whose load average was 95 to 315 on 32 cores. All passed, in 292 to 341 s,
and refused no command. One such run with 16 shards took 237 s. On a single contended core most commands were refused and the network did not become healthy.

The check accepted refusals from its first commit, as P2 does. That hid breaches of P1, and each now has a rule and a planted history:

| Behaviour that passed | Rule |
|---|---|
| A record is reported as `lost`, and the workload overwrites it before the final reads | `reported_loss` |
| The same with `unconfirmed`, while at most 2 peers are faulty | `unconfirmed_record` |
| The same with `unavailable` | The client repeats a refused `get`, and 30 s of refusals are `unavailable_record` |
| Every read is refused until the faulty peers return | A `get` must succeed within an `Outage`, which lasts until one has, or for 2 more minutes |

Refusals during a restart of every peer still pass, as do single ones. Four of the five runs had these rules.

**Cost.** The regular run takes 1 to 2 minutes longer.

**Still open,** by a second model's review:

- `dca3645` also raised the load's timeout from 180 to 300 s, and gave check-ins more time before their deadlines. Both remain.
- One successful `get` in one outage is enough for a run, and it may follow the repair.
- An `unavailable` record passes if another device overwrites it within 30 s.

## The lab's final reads

The rate changes only after the measured load, and the checker never changed. The old rule gave 16 peers on 2 cores 200 cells a second, at a tick of 10 ms. The change kept the
run's tick and halved the cell rate. These runs of 16 peers separate the two. The final reads are those of the lab's test with every fault, pinned to 2 cores of a shared machine.

| Tick (ms) | Cells a second | Cores used by almost idle peers | 34 final reads (s) |
|---|---|---|---|
| 10 | 200 | 2.3 | 191, 40, 16 |
| 50 | 120 | 1.5 | 6.5, 4.5, 4.0 |
| 50 | 200 | 1.5 | 3.2, 8.7, 3.4, 4.6, 26, 12, 18 |

The old tick was wrong: its cover traffic alone needs more CPU time than the machine has. Halving the cell rate was not needed, so it is restored. No run had a violation.
The last three of the third row had stalled reads, at load averages of 147 to 333. The other rows ran at 74 to 141.
That [peers without CPU time](overload.md#the-labs-final-reads) stall remains a known issue, which the final reads do not test.

## The browser test

`cluster down` used to send `SIGKILL` to every peer. The test now sends that signal itself, and no assertion changed. A peer without a process ID
makes the step throw, so the crash cannot be skipped silently. This step does not cover the page after a clean stop.

## Tests that changed with a fix

Another model that wrote none of them read every test that changed between `ad07f8f` and `6722803`. It found six weaker, and each got its earlier form back.

| Test | Weakness |
|---|---|
| `envelope_of_a_lost_feed_is_delivered_again` | It gained an abandonment. The original is an expected failure again |
| `zeroed_wal_block_reverts_no_row` | Two easier tests replaced it. It is now an expected failure |
| The `FullStores` scenario | Peers stated their full stores at once, so no handoff had to skip one |
| `interrupted_removal_leaves_no_listed_name` | It repeated a failed `rm` without an outage |
| The abandonment in the operators' test | It repeated any failed submission |
| `shortened_release_drops_the_extension_of_earlier_check_ins` | Its lower bound fell with the time of its set-up |

It confirmed the others, among them `Network::run_handoff`, the `late-dealer` scenario and the browser tests. It could not compare the first versions of
`unavailable_releases_do_not_wait_for_each_other` and `waiting_spread_pauses_no_transfer`, which changed after they had failed.
`owner_and_one_member_do_not_degrade_the_network_status` assumes a fifth report, and so does not reproduce the status itself.
