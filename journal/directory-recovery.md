# Recovering the directory, and detecting rollbacks

With 5 of 13 authorities lost, repair stopped permanently: 6 of 20 records stayed unreadable. With 12 of 16 peers restored from a snapshot,
blank devices read 6 of 18 records stale with exit code 0. The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Start of the recovered log | The survivors' latest lock | Their latest certified epoch: the lost authorities may have decided and published the next one. A test plants this, and finds the fork |
| Old authorities that return | At least 5 survivors durably stop voting | A group signature alone: 9 old authorities could continue the old log |
| The groups' agreement | Two votes with locks | One signature: signing once can deadlock, and signing again can certify two epochs |
| New authorities | The reporters, and the usual rule 30 s later | The usual rule at once: it selects dead machines |
| Size of the proofs | Checkpoints that the groups sign | Pruning by age: it locks out blank devices. Without pruning, 11,112 changes make a first sync 3.07 MB |
| Proof of a rollback | A certified epoch inside a recorded outage | Two epochs with one number: peers keep no old headers |
| A peer on the other branch | Stops, and waits for `peer rejoin` | Switching by itself: a restored minority could make the majority erase current shares |

A model review of the first version found 13 faults. Among them, a receiver at the recovery epoch rejected the set that this epoch installs,
and one group's authorities could forge a rollback in a small recovered set. Those that remain are limits in `docs/directory.md`.
