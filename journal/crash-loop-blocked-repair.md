# One peer in a crash loop stopped the handoffs of its shards

Found by a model tester on real processes.

## How it showed

A storage peer was killed after each announcement, and started 3 s later. Three other peers then failed, 25 s apart. After 95 s, 9 of 16 shards had made no handoff, and 7 of 10 reads were refused.

## Cause

Each announcement changes the peer's incarnation, and so the target committee. That restarted the coordinator, its 8 s timeout for offers and the delays of takeovers. The peer was never silent for long enough to be removed.

## Fix

A shard counts the restarts of each target member while a handoff is due. From the second, a coordinator proposes to skip that peer at once, and the peer's restarts delay no takeover.
Dealers and signers count the restarts themselves, and only the peer can sign an announcement, so the rule gives a faulty coordinator nothing.

The first version still required an unanswered probe. A second model tester let the peer live 30 ms longer, and one answer then kept it seated.

Keeping the coordinator's start time across restarts was rejected: the timeout would expire before any honest member had made its new offer.

## Test

`shard_replaces_a_failed_member_while_another_is_in_a_crash_loop`.

## Cost

A peer that restarts twice during one handoff is skipped for 10 minutes, even if it then runs well. A handoff skips at most 2 peers.

## Still open

Earlier skips count towards that limit for 10 minutes. A third model tester let 2 peers crash 4 times and recover, and then put a third in a crash loop. After 2 failures, 4 of 16 shards stayed at 6 live members.
Letting the new skip displace the oldest was not attempted. `shard_with_2_skipped_peers_replaces_a_failed_member_while_another_is_in_a_crash_loop` is expected to fail.

**Later:** [copy first, then seat](copy-then-seat.md) replaced the timeouts of a copy and the skips of each shard, and fixed what was open here.
