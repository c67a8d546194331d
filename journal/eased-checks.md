# Checks that changed after a failure

Model-reviewed, by a model that wrote none of them. Each counterexample comes from reading the code, unless a run is named.

| Change | Was the old check wrong? | Is the new one as strict? |
|---|---|---|
| Erasure in `spliced-fields` (`2c52ec4`) | Yes | For honest records. It exempts too much else |
| Reclaimed records (`a59aa30`, `d614e30`, `4574469`) | Yes | For returned values. Re-creation is now stricter, and one gap remains |
| 16 shards in the promise check (`dca3645`) | No | It has 208 shards again |
| The link rate of the lab's final reads (`b6c304a`, `4abe70b`) | Its set-up was | The checker is unchanged. The load is lighter |
| `SIGKILL` in the browser test (`ad07f8f`) | Its set-up had become wrong | Yes |

## Erasure in `spliced-fields`

Holders must keep the shares of an unconfirmed record, and a faulty owner can leave its own record unconfirmed. The old check forbade that.
Any honest record's row, or any other metadata than the member index, still fails, so no honest share can remain. The failing seed was not replayed.

**Still open.** `is_reduced_to_faulty_records` does not test that the retained records are unconfirmed, or that there is one. A peer passes if it
keeps the faulty owner's confirmed shares, or only its member index, forever. The exemption applies only to runs with a faulty party.

## Reclaimed records

A handoff drops a deletion's marker with its check-ins, so the old checker rejected correct histories. An ignored check-in ended before the record
was created again, and therefore before its release was set. No check-in on that release is ignored. An absent read needs a deletion that started
before the read ended and is not older than any version reported before the read, so "absent" is a linearizable answer.

**Closed.** The checker compared only generations. A record of generation 0 could be deleted in configuration 2 and created again in generation 2,
replacing nothing. Members accept that creation only up to configuration 3, and the marker stays until 4, so a saved deletion was lost. That
passed, and also excused earlier check-ins. The new generation must now exceed the deletion's configuration. The planted faults are
`recreation_in_the_configuration_of_the_deletion_is_a_lost_update` and `earlier_check_in_counts_if_the_deletion_cannot_have_been_reclaimed`.

**Still open.** A read does not record its configuration, and neither does a deletion of unknown outcome. A marker that is lost before its second
handoff therefore passes, unless an older version returns or the rule above applies.

## The promise check

The handoffs of 208 shards once took over 3 minutes on a busy machine, and the check moved to 16. That did not show that the check was wrong, so it has 208 again, with
the same timeouts. Five runs with seed 1 and `--duration 30` were pinned to 2 cores of a machine whose load average was 95 to 315 on 32 cores. All passed, in 292 to 341 s,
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

## The lab's final reads

The rate changes only after the measured load, and a last final read that is refused, stale or wrong still fails P1. No history passes that failed before.
The old rate made the lab's own CPU overload look like a lost record. The refusals were real, though: the final reads no longer expose
[peers that lack CPU time](overload.md#the-labs-final-reads), and that weakness is not fixed. The stalled run was not repeated.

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
