# A clean stop of all peers made shards depend on 7 members

Found by a model tester.

## How it showed

All 16 peers stopped, and 3 never started again. Five or 6 of 16 records were refused for good, although each had 6 intact shares, and their releases never fired.

## Cause

Under 7 seals are trusted only if 3 are continuous, since a restarted member may have an old disk. A process sealed only for a handoff, so a clean stop left the same disk as a crash. `tiwa cluster down` even sent SIGKILL.

## Fix

On SIGTERM or SIGINT the storage thread seals what it serves, syncs and returns. No later process serves that configuration, so any copy of the store that has the seal also has all that the member acknowledged. `tiwa cluster down` sends SIGTERM first.

The first design stored the incarnation and a mark of the clean stop, to compare with the log. The existing seal makes that unnecessary: no format or rule of the merge changes.

## Model check

`model/restart.rs` has 9 members that store an update, stop, crash or are restored. Every trusted merge shows a saved update, with 4 restores, and with every mix of `k - 3` liars and restores for `k` = 5, 6 and 7 seals. Any 5 members that stopped cleanly are trusted. A mark outside the store, or serving after the seal, hides an update.

## Tests

The scenarios `clean-stop` and `restored-clean-stop`, and `record_is_confirmed_after_down_although_3_members_stay_absent` on real processes.

## Cost

A stop takes one sync, and 5 s if the disk hangs.

## Still open

After a crash of all peers, 7 members must return: `six_intact_members_confirm_records_after_a_crash` is expected to fail. Six intact disks are then byte for byte those of 2 members that missed a write and 4 that were restored to before it. The same holds for a stop of `2af9775` or an earlier build, so a shard that such a stop left unconfirmed still needs a seventh member. `quorum-limits.md` has the argument.

The browser test used `cluster down` to make a record unconfirmed, and failed once that stop was clean. It now sends SIGKILL itself, as the command did before.
