# An earlier recovery's files reported success in a new stall

Found by a model tester.

`network submit` took any epoch after the recovery epoch as proof that the log advances, and printed "The directory runs again".

`submit_recovery` now waits for an epoch that is later than any at the start of the call, and otherwise says that the recovery ended an earlier stall. `recovery_repairs_every_shard_and_old_authorities_join_the_new_log` submits the same recovery on a running and on a stalled log.

**Cost.** A repeated submission takes up to 4 s longer, and the error takes 60 s.
