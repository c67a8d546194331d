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

## Failed runs

Three trial runs on 2 shared cores, at load averages of 18 to 35, reached their time limits of 35, 75 and 122 s. In the last, the
directory listed 4 rolled-back and 2 restarted peers again within seconds, but the cluster was not ready 78 s after their start. Whether
the load caused that was not established.
