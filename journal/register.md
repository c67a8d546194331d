# The register

A record must be linearizable with up to 4 of 9 members lying, and make progress with 2 faulty. The decisions below come from reasoning; their alternatives were not built or timed. The bugs were reproduced by runs. The code is model-reviewed.

## Decisions

**One commit for each write.** A write that gets under 7 receipts could retry with a higher version. But a reader may already have returned the first commit, so the content would be visible twice, with another writer's in between. A write therefore retries only while staging, and reports an unknown outcome after its commit. The cost: contention, even with a crashed writer's staged version, can give an unknown outcome. [One version for each counter](concurrent-writers.md) later removed the usual case.

**A commit under a higher staged version is installed without a receipt.** With a receipt, two writers that replace the same version could both be told that they saved. Refusing the commit would block a reader's write-back for good if the higher writer has crashed. Installing without signing avoids both.

**Each stripe's request is self-contained.** The alternative, a header followed by bare pieces, needs ordering across paths or one more round trip. Each request instead repeats the signed proposal and the share, about 400 bytes beside a piece of up to 15,000 (computed from field sizes). Any request can be retried alone, on any path.

**Staged shares are fetched in parallel with the write-back.** Returning them in every reply would send up to 8 more parts, which only a half-committed version needs. That case already takes a second round trip for the write-back. A third is needed only for members that never staged the version.

**The owner signs the commitments in `Store`.** Anyone can forge commitments that fit `g^s` and one chosen share: pick three and solve for the fourth in the group. With only the header signed, one member could plant a useless share on another before the real one arrives.

## Bugs

### A liar exhausted a write's attempts

A write restarted on the first rejection, and ignored replies to earlier attempts. One fast liar that answered each attempt with the next old commit, or the next old proposal, used up all 8 attempts, and an uncontended write was refused. Simulator seed 4 showed it, as did the `replayed_*` tests.

| Option | Assessment |
|---|---|
| More attempts | The liar has one commit for every past write |
| Use replies to earlier attempts | Still a race between the backoff and honest latency |
| Restart only on 3 rejections | Stalls with 2 silent members and 1 honest rejection |
| Restart once 7 members have answered, above every version seen | Chosen. At least 5 answers are honest. A restart waits for the seventh reply, not the first. |

A restarted overwrite also replaces every version that it has seen, staged ones included, so hidden commits cannot be revealed one at a time.

### A failed sync deleted a member's highest commit

A commit scheduled the removal of all lower versions before its sync. If the sync failed, the commit was discarded but the removal still ran 30 s later, and deleted the saved version. The removal is now capped at the highest commit in the store. The quorum masks the loss on 2 members, so the simulator checks each honest member's replies for it (`failed_sync_does_not_lose_an_earlier_commit`).

### A write-back evicted itself

On a member with 8 higher staged versions, each part of a multi-stripe write-back was evicted as soon as it was stored. With 2 other members down, a saved record was unreadable. Eviction now precedes insertion. Review found this, and a written-out schedule reproduces it; no seed did.

### Eviction lost a half-committed version

If a commit reached under 5 members, 8 higher abandoned versions evicted it from the others, and reads refused until an overwrite. A member cannot tell which staged version has a commit, so it now evicts only incomplete ones, and refuses a ninth complete one with `StagingFull`. A handoff carries only commits, which clears the record (`half_committed_version_survives_abandoned_writes`, and the `staging-full` scenario).

### Wrong guesses about the simulator

The first 400 seeds found none of these bugs, although review had already predicted all three. Clients were never idle for more than 10 s, so a cleanup rarely ran between two commits, and one persistent lie was rare. Longer idle times and scenarios with a single fault exposed the first two. The only 2 failures among those seeds were the simulator's own: it expected a client to verify a reply that arrived after its circuit had failed. That run took 49 ms of CPU a seed (measured, development profile).

## Open problems

- **Eight abandoned writes block a record's writes** until the next audit starts a handoff, up to about 2 minutes later.
- **A conflict is not linearizable.** Its version is owner-signed and newer than the precondition, but a liar can pick one that is not the newest, or one that it hides from readers.
- **A replayed commit needs no read proof.** Whoever holds an old commit can send it to a member and learn the newest header from the conflict.
- **After a restart**, a member's first cleanup can drop a version that was superseded under 30 s ago. A read in flight then moves to the newer version.
