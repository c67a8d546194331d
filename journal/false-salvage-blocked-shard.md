# A false salvage blocked an abandoned shard

**Found** by the author of [salvage](rejoin-erased-records.md), and reproduced in the simulator. Five peers of 3 groups sent an invented manifest and dealt nothing. The shard stayed sealed.

**Cause.** A merge needed 5 dealings of the selected salvage for as long as its holders were listed.

**Fix.** Each new member counts its own attempts that timed out without those dealings, while the directory advanced and it was not backlogged. After 10, about 5 minutes,
it merges and signs without them. A plain timeout was rejected, because any other delay of the handoff would then discard a true salvage.

Dropping the salvage was rejected too. Offers must name the same dealers, so the first 3 members to drop it would keep the others from making further attempts.

**Tests.** `false_salvage_delays_an_abandoned_shard_by_under_10_minutes` covers it; without the fix, no handoff came within 600 s. The shard served after 444 s, because the later ranks start their attempts later. `former_members_that_deal_4_minutes_late_supply_a_record` checks the wait.

**Cost.** A true salvage is lost if under 5 of its running holders deal for 5 minutes, or if faulty members make its seals too large for one message.
A tester suspected that honest seals could be too large. They cannot: `MAX_SALVAGE_PROPOSAL_BYTES` is checked at compile time.

**Still open.** The directory cannot vouch for a salvage, so a false one displaces a true one that has no more members in common with the abandoned configuration.
Five outsiders can claim 4. `false_salvage_displaces_no_true_one` is expected to fail.
