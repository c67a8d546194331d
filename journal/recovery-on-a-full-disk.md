# Recovery failed on a full disk

**Found** by a developer's test: 64 MiB of pieces on 80 MiB, where the WAL has taken the last block and there is no reserve.
The test had been moved to 88 MiB, with 80 MiB as an expected failure.

**Cause.** The source's WAL was freed only at the end, so its 16 MiB of rows needed as much free space.

**Failed attempts.** Bounding the new WAL changed nothing. Freeing the database pages that the WAL supersedes was not enough,
and by a model tester's reading lost rows if the power failed and the WAL was not durable. It is removed.

**Fix.** Without room for the WAL's rows, recovery checkpoints the source itself. It first zeroes the salts of all superseded
frames, so that each page has at most one frame, and no crash can expose an older one. It then writes, syncs and frees one
frame at a time. Batches shrink with the available space.

**Test.** `store_on_a_full_disk_recovers_without_space_for_a_copy`, on 80 MiB again. No test cuts the power during the checkpoint.

**Cost.** Only on such a disk: 2 syncs for each of up to about 4,000 frames, and older versions of a damaged page are lost.
A disk with no free block, no reserve and no superseded frames still needs some space from its operator.
Recovery must write a row before it frees the row's only copy, so it cannot start without one block. It loses nothing meanwhile. `store_recovers_on_a_disk_without_a_free_block` is expected to fail.
