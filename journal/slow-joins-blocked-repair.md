# Several slow newcomers blocked repair

**Found** by a model tester, who started 8 newcomers with a low repair rate and then restarted 3 members, minutes apart. None was seated
again, and shards refused requests while every peer ran.

**Cause.** A copying newcomer sends no offer or signature, a handoff needs 7 of each, and an activation could skip only 2 peers.
With 3 or more slow newcomers in the target committee, the timeout for copies bounded nothing.

**Fix.** The list of skipped peers can hold `ALL_NEWCOMERS`. Every eligible member then stays, and only vacant seats go to newcomers.
A coordinator uses it when skipping single peers cannot keep the displaced members. Dealers and signers require one newcomer that
is accused or ignores their probes.

Letting the newcomers sign without fragments was rejected, because a join would lower a record's live shares. A higher limit on skipped
peers was rejected, because each one seats the next in rank, which may be faulty or another newcomer. A new field in the activation would
have changed the stored format.

**Tests.** `restart_during_4_slow_joins_is_repaired_and_the_joins_follow` and `sealed_shard_is_repaired_during_4_slow_joins`.

**Cost.** The first repair still waits 120 s for the copies. All joins of the shard then wait until it has had no handoff for 10 minutes,
and copy again. A faulty newcomer and a faulty coordinator can cause that wait. An attempt that 3 newcomers do not sign lasts up to 60 s, not 30 s.
Earlier builds cannot replay an activation that defers joins.

**Limits.** Only a member of the target committee coordinates, so one old member must be in it. A newcomer that fills a vacant seat
is still needed, and 3 of them delay the handoff until one has copied:
`shard_with_3_vacant_seats_serves_within_5_minutes_although_its_newcomers_are_slow` is expected to fail.

**Later:** [copy first, then seat](copy-then-seat.md) replaced the timeouts of a copy and the skips of each shard, and fixed what was open here.
