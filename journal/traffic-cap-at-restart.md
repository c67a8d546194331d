# A peer within its traffic cap exited at a restart

**Found** by a model tester, in two ways: with 100 GB left where the network's rate needed a reserve of 8 GB, and with a clock
that was 30 days slow. The peer exited with code 6, without a handoff.

**Cause.** The check at the start had only the founding directory, whose reserve is 137 GB, and only the wall clock, by which
all 40 days of the ledger counted.

**Fix.** Until the directory lists the peer, only the cap itself applies, and the month ends no earlier than the latest charge.

**Test.** `peer_within_its_traffic_cap_starts_with_any_clock`.

**Cost.** A peer that starts within its reserve joins, and then leaves in order. That takes traffic from the reserve.
