# Healthy members missed a write until their next audit

Found by a model tester on real processes. After a 17 s outage of its own link, a client had shown its address to 2 storage peers, and
avoided them for 60 s. A `put` in that time reached 7 members. Two emptied disks and one departure then lost it.

## Cause

A write with 7 holders has no margin for a departure, and only the periodic audit, after up to 505 s, restored the other 2 shares.
Avoidance made that case common. A path that fails for one write has the same effect.

## Fix

| Option | Result |
|---|---|
| Do not avoid a peer whose connection timed out | Rejected: it may have seen the address, and both peers can answer once the link returns |
| Holders announce every commit to the others | Rejected: direct links have no cover, so an observer would see the shard and time of each write |
| Audit every 10 s | Rejected: a peer would keep connections to most of the network |
| Name the missed members in `Commit` | Rejected: at that time the 2 slowest members have usually not answered |
| **The writer reports missed members to 3 signers, 3 s after the save** | Chosen. They send the commit, which starts the existing 25 s timer |
| Report avoided members too | Rejected: they would learn the record seconds after they saw the address |
| **A write waits while 2 peers are avoided** | Chosen. It waits whatever its committee, so the wait tells a guard nothing about that |

A write that sets, keeps or cancels a release does not wait, because a delayed cancellation could let the release fire.
Those writes, and a write with one avoided member, keep the audit's window.

## Tests

`missed-writes` in the simulator, and `write_after_a_link_outage_reaches_9_members_and_a_cancellation_does_not_wait` in virtual time.

## Cost

A save can take 60 s longer after the device has lost all its guards. A write that misses a member sends 3 more requests, and its
command ends up to 3 s later. The handoff follows that write more closely, which helps an observer who links users to shards through handoffs.

## A writer that stops

The report followed the save by 3 s, so a writer that stopped in between left the repair to an audit. It now reports at the save, provisionally, and again when the remaining members have
answered or 3 s have passed. A signer acts on a provisional report only if no final one follows within 5 s, so a slow member causes no message that an observer could see.
A final report takes effect at once, so a faulty member, which knows the commit, can withdraw only a provisional one.

`missed_write_is_repaired_within_35_s_although_its_writer_stops` shows it. A write that is saved before all 9 members have staged it costs 6 more requests, and its command ends one round trip later.

## Still open

Members that the device avoids are not reported, and a writer can stop before its first report leaves. A holder cannot tell either write from one that reached 9 members. Only a message between
members could, and one that follows each write shows an observer its shard and time. `missed_write_is_repaired_within_35_s_although_no_report_arrives` is expected to fail.
