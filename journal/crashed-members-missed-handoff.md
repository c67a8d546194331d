# Members that crashed before a handoff gave no seal that counted

Found by a developer while fixing [handoffs with 7 signers](seven-signer-handoff.md).

## How it showed

Two members crashed and missed a handoff, and 3 others failed before the next. Six disks had the previous shares, but the shard refused until one of the 3 returned.

## Cause

The 2 had never installed the active configuration. Their seals were incomplete, like those of wiped stores, which left 4.

## Fix

A store with the tenure of an earlier configuration was neither wiped nor recovered. If it has never installed the active one, its seal says so, and counts towards the 5 beside 3 continuous seals.
If that store was in fact rolled back, it is one of the `k - 3` faults that `k` seals tolerate. `model/restart.rs` already counts the seal of a member that crashed before the installation.

Making such seals complete was rejected: a restore of 7 members to before a handoff would then confirm old versions.

A model tester found that the first version lost data. Six members that were restored to before 2 handoffs also look uninstalled, so the shard handed off with 3 dealers, and they erased the shares that an
abandonment could have salvaged. Such seals now count only if every carried record keeps a version.

## Tests

`shard_serves_after_3_failures_although_2_crashed_members_missed_its_handoff` and `six_members_that_are_restored_to_before_2_handoffs_keep_their_shares`.

## Cost

Seals have a new field. A shard that used to wait now hands off with 5 or 6 seals, and so with their lower tolerance of faulty members.
