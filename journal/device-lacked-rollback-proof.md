# A device could not prove a rollback after 3 authority changes

A lead from a model tester's reading, reproduced in a test.

A proof needs 7 voters of the set that the restored log has. A device kept only its latest epoch, whose 9 voters may include only 6 of that set after 3 changes on the lost branch.

A device now keeps the latest 16 proofs of authority sets that it has verified. Each is endorsed by an earlier set, so the first one of the lost branch is valid. `device_proves_a_rollback_of_a_branch_that_replaced_most_authorities` replaces 8 authorities.

**Cost.** The stored directory keeps its format, and grows by up to about 20 kB. [A later fix](checkpoint-hid-rollback.md) covers checkpoints and further changes.
