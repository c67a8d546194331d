# Three lossless recoveries left a shard unconfirmed

**Found** by a model tester, who flipped `user_version` on 3 members and crashed all peers. 13 of 16 shards stayed unconfirmed,
although no row was lost. By reading, a recovered member also dealt no shares of an earlier configuration.

**Cause.** Every recovery dropped the `Tenure` row, which makes a seal complete and holds the member's index.

**Fix.** Recovery keeps each record's salt and ciphertext, and so its row ID. The new store's digest then equals that of the
last commit exactly if no record is lost or reverted, also after an interrupted recovery. `Tenure` stays in that case, if
`last-commit` is readable. Otherwise it becomes a `ReducedTenure`, which deals shares and proves nothing.

**Test.** `three_lossless_recoveries_during_a_crash_of_all_peers_leave_the_shard_confirmed`, whose fourth member is reverted
and must lose its tenure. No test covers the dealing for an earlier configuration.

**Cost.** No format changes. A recovery that loses or reverts any record, or cannot read `last-commit`, still leaves that member's seals incomplete.
