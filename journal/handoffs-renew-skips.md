# Each handoff renews the exclusion of a skipped peer

**Found** by a model tester. A peer was skipped during a 30 s outage, and another restarted 7 minutes later. After 10 minutes the first still had
1 of its 14 seats, and a further failure left shards with 8 members. **It is open.**

**Cause.** A coordinator copies the skipped peers into its activation, and the 10 minutes count from the latest activation.

**Not tried.** A time for each skipped peer would change the stored activation. Members could keep that time in memory, but restarted and new ones would then compute
another target than the others.

**Test.** `skipped_peer_is_seated_after_10_minutes_although_a_member_restarts_meanwhile` is expected to fail.

**Later:** [copy first, then seat](copy-then-seat.md) replaced the timeouts of a copy and the skips of each shard, and fixed what was open here.
