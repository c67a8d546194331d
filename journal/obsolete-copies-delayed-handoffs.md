# Obsolete copies delayed handoffs by minutes

**Found** by the lab. After `release-storm-faults.json` on 64 peers, 5 to 10 shards [still needed a handoff](overload.md#what-an-unsettled-cluster-waits-for) on an idle network.

**Cause.** During a partition, replacements queue copies for the silent members' seats. If those members resume first, no handoff follows, and only an activation
cleared the queue. Holders ignore a peer that is neither an old nor a new member, so it repeated its requests indefinitely, each to 5 holders.
Two such shards fill the 4 MiB that a peer may have outstanding. Its needed copies then got nothing, and their coordinators waited 120 s or more before they skipped it.

The earlier guesses were wrong. The serving period does not apply to a change of seats, and the lab's check allows for skipped peers.

**Fix.** A peer requests a shard's fragments only while it is an old or a new member. It keeps the queue, because the target can seat it again.

**Test.** `copies_that_a_healed_partition_made_obsolete_delay_no_handoff`, in the simulator. Without the fix, 16 shards waited 121 s for a departure. With 16 or 32 shards instead of 96, the delay was under 20 s.
The cause was found by reading and shown in the simulator, not in the 64-peer run.

**Cost.** None. Requests that are outstanding when a copy becomes obsolete still count for up to 16 s.
