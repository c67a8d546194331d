# An epoch that was decided after a restore hid it

Found by the first seeded run of the virtual-time tests. `three_running_members_keep_a_restored_shard_open` recorded no rollback with 2 of 26 seeds, and with 1 of 26 on the earlier build.

**Cause.** The replay showed that the authorities had stopped in the middle of a round. After the restore they fetched epoch 15, and decided the pending epoch 16 with its old time.
The outage therefore followed epoch 16, and they would have attested only if they had skipped epoch 15. The restore went unrecorded, which allows stale reads.

**Fix.** A second finding applies the same rule one epoch earlier. Attesting one finding for either epoch was rejected: 4 intact authorities can have skipped each, so one liar could complete a false verdict.

**Test.** `restore_is_recorded_although_an_earlier_proposal_is_decided_after_it`.

**Cost.** A new kind of verdict. If the authority set changed in both epochs before the outage, a false one takes 3 lying authorities instead of 5, and 6 intact ones that skipped that very epoch.

**Still open.** A snapshot that lacks only 2 epochs is missed if the next one is decided late.
