# The independent promise check

Two earlier black-box checkers drove the command line, for records and for releases. A model that wrote neither them nor
Tiwa compared them with every promise in the docs. The table and the latest result are in [docs/promises.md](../docs/promises.md).

## What the earlier checkers missed

| Weakness | Change |
|---|---|
| A rejected `rm` could take effect at any later time, and so explain a false not-found | A rejected write never takes effect. An unknown one cannot surface after a later saved write |
| Nothing detected a lost update, a false "already exists" or a decreasing version | A rule for each |
| The record check damaged one stopped disk at a time, although 2 may fail and 4 may roll back | Two at a time, corruption of running peers too. A new scenario leaves up to 6 members with only the old version, and reads on devices that have no cache |
| No command was killed, and no content was over 2 MiB | Killed and repeated commands, large files and directories |
| A record rule with no case passed | It is reported as untested |
| A saved check-in without a readable deadline would have crashed the release checker | It counts, with a lower bound on its deadline |
| A check-in that omitted a release passed, as did a firing in the grace period | A rule for each |

All 72 planted faults and valid controls give the expected verdict. So do whole runs against an in-memory model of the
command: correct, with stale reads, and with ignored check-ins.

## Concurrent writers

[Earlier runs](churn-on-real-processes.md#independent-promise-check) failed the availability rule when two devices wrote one name. Exempting such
writes could hide other refusals, so the rule is unchanged, and the verdict says how many failures overlap another
device's write. The client's retry cannot remove them all: if the other write won, the loser may have been read first.
The register now [lets only one of them commit](concurrent-writers.md).

## Review of relaying and pacing

A second model that wrote none of the code read the changes for concurrent writers and mass failures. It reproduced nothing, and found no data loss, wrong
answer or remote panic. These findings were fixed:

| Finding | Fix |
|---|---|
| One faulty authority could make all others probe any peer: it reported the peer, so that they relayed it, and forged the other groups | Three groups must remain without any 4 lists |
| A member that alternated between silent and active restarted its shards' wait in a backlog, without bound | A new priority keeps the time of queueing |
| Members could inflate the backlog by requesting handoffs, and a stalled release waited in it | A cap of 5 minutes, and no wait for a stalled release |
| The time that a reporter used one pair of contacts doubled without a cap | 24 s |
| An authority did not relay an entry that a faulty contact had sent to it alone | It relays when the submitter first sends it |
| A failed `fsync` of a new directory's higher ancestor was ignored | It is an error |

The first fix has a cost. A Python model (500 trials, 8 groups, 4 authorities that relay nothing) gave the share of dead peers whose probes wait for later
contacts: 0% with 25 reporters, 1.6% with 20 and 9% with 16. With that fix, the test network above 64 peers went from 16 neighbours to 26. That is near the
daemon's mean of 25, but is an easier workload.

## Repeat with one version for each counter

One run of the unchanged scripts, with seed 1 and the optimized dev profile, on one 32-core machine:

| | Previous run | This run |
|---|---|---|
| Verdicts passed | 23 of 24 | 23 of 24 |
| Commands | 3,507 | 3,837 |
| Availability failures | 2 of 1,323 | 1 of 1,621 |

Of the 65 writes under that rule that overlapped another device's write, 64 had a definite result. The other, a `put` of 2 MiB, exited with code 4 after 11.1 s, during
which a peer joined and another was killed. The other device's `put` was saved after 10.6 s. The repeated command reported the conflict, and no read returned its content.
That fits the [remaining case](concurrent-writers.md#costs-and-remaining-cases) of a handoff before the commit, but a black-box history cannot show the cause.

No rule covers these two results:

- Five of 58 repeats of a killed command took 23 to 25 s. The likely cause, by reading: a new name waits 10 s for its abandoned catalog entry, and again for its content.
- With 2 faulty storage peers, and at times a paused guard, 22 of 209 `inbox` scans exited with code 4 because feeds were incomplete. An earlier run's log has a similar
  number of refusals. Every release outside the restart's grace period was still collected within 17 s.

## Failed runs

Three trial runs on 2 shared cores, at load averages of 18 to 35, reached their time limits of 35, 75 and 122 s. In the last, the
directory listed 4 rolled-back and 2 restarted peers again within seconds, but the cluster was not ready 78 s after their start. Whether
the load caused that was not established.
