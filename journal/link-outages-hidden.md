# Guard selection and `network status` ignored link outages

**Found** by a model tester, as a lead. With 14 peers, 2 dead and 3 without UDP, every read was refused, and `network status` counted no
unavailable shard. It repeated on real processes.

**Cause.** Both counted a peer that answers over TCP as a live storage peer. Guards at stable addresses therefore replaced no such peer, and one could be promoted.

**Fix.** The status counts a member as down while it states a link outage and reports a missing link. `abandon-shards` does not list a shard for that, because the member still deals.
Version 4 of the rules selects guards as if those peers were absent. An authority starts it after the first stated outage, so stored logs derive the same epochs.

The 14 peers still refuse, as they do with 5 dead ones: 9 working machines are under the minimum of 12.

**Tests.** `shard_with_3_members_that_have_no_link_is_unavailable` fails without the fix. `guards_at_stable_addresses_replace_peers_with_link_outages` and
`group_that_has_all_guards_gives_one_up_when_other_groups_lose_their_links` each show the fault before the switch, and the repair after it.

**Cost.** One new statement, which earlier builds cannot read, and one directory row. A demoted guard has seen client addresses, and then holds seats.
