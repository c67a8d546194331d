# An abandonment just after a handoff sealed intact shards

**Found** by a model tester, who submitted `abandon-shards` within a second of a handoff. Those shards refused reads for good, although no peer was faulty.

**Cause.** The old members still held the superseded configuration, and offered it as a [salvage](rejoin-erased-records.md). They erased it a moment later, and every merge then waited for its dealings.

**Fix.** A holder erases no superseded configuration while the active one is abandoned. One that erased it earlier offers nothing. A shard that is already stuck serves again once its members restart,
or after the limit on a [false salvage](false-salvage-blocked-shard.md).

**Test.** `shard_that_is_abandoned_before_its_old_shares_are_erased_serves_again`, which fails without the fix.

**Cost.** Old shares stay on disk until the abandoned configuration has been handed off.
