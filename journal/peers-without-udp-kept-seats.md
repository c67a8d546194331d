# Storage peers without UDP kept their seats

**Found** by a model tester, who dropped the UDP packets of 3 storage peers, 30 s apart. None was replaced, and each shard that had
all 3 refused every request.

**Cause.** Clients reach a member only over overlay links, which use UDP. Probes, seals and signatures use TCP, so the peer was never
silent and never skipped.

**Fix.** A storage peer that receives epochs, but has had no open overlay link for 12 s, states that in the directory. Placement then
replaces it. It stays listed and keeps dialing, and retracts the statement once one link opens.

Going silent, as with a [hung disk](hung-disk-never-replaced.md), was rejected. The peer would deal no shares, several such peers could cost a
shard its quorum of seals, and a removed peer has no links whose return it could notice.

Faulty neighbours cannot cause the statement, because one open link prevents it. Placement ignores the statements while half of the
eligible peers make them, so an outage of the whole network moves seats only while the statements arrive or are retracted, by ordinary handoffs.

**Tests.** `peer_with_a_link_outage_is_replaced_and_returns_after_a_minute`, `link_outage_that_only_2_peers_deny_moves_no_seat` and
`outage_needs_30_checks_with_closed_links_and_an_advancing_directory`. Virtual time has no UDP, so only a run with a packet filter covers
the daemon's use of the detector.

**Cost.** A new statement and a new table, which earlier builds cannot read. A peer gets no seat for at least a minute after its statement.

**Limits.** Circuits still try such a peer as a relay. A peer with one open link keeps its seats: `member_with_one_open_link_answers_most_requests` is expected to fail.
