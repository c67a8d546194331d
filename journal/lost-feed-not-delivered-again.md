# The envelopes of a lost feed were not delivered again

**Found.** By a model's review of the documents. After a feed's shard was lost, no recipient could find a fired record
that had survived in another shard.

**Cause.** A delivery was final once 7 feed members held the envelope.

**Fix.** Members do not store which feed took an envelope. Each configuration that serves within a day after the groups
abandon a shard therefore delivers all its earlier envelopes again. Recipients drop repeats. Until the abandonment the
feed may return, and scans are incomplete.

**Rejected.** Delivering again after a timeout would let 3 faulty members of one shard fill the feeds with repeats.

**Test.** `envelope_of_a_lost_feed_is_delivered_again`. As an expected failure it only erased the stores; it now also
abandons the shard, and checks that 7 feed members hold the envelope.

**Cost.** Each abandonment adds one or two feed entries for each fired release. A recipient that finds only the repeat
dates the release by that. An abandonment of over a day before the upgrade is not repaired.
