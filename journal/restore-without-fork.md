# One running peer hid a restore

Found by a model tester.

## How it showed

Twelve of 13 peers were restored from a snapshot while a guard kept running, as the recovery guide advised. The network was `healthy`, an old version was confirmed, a saved record was absent, and a cancelled release fired.

## Cause

Only a fork of the log proved a rollback. The restored authorities fetched their lost epochs from the guard, so there was no fork, and 7 seals of their old stores were trusted.

## Fix

Nine authorities voted on the last epoch before the outage, and each had first stored its predecessor. An authority that skipped that predecessor attests so, and 9 attestations are a `Restore` verdict. Each shard's next handoff then trusts only 3 continuous seals, and otherwise closes the configuration. So that the verdict comes first, no coordinator acts in the 2 s after an outage for a shard with 5 restarted members. A later proof of a fork in the same outage is still accepted.

| Not chosen | Because |
|---|---|
| A member distrusts its disk if the log listed it as active long after its stored epoch | Late failure detection before a crash would mark intact records as lost |
| A member looks for its own vote in the fetched certificate | In a large network few members are authorities |
| Closing every shard, as after a fork | A restore of the authorities alone would suspend every release, with the volunteers' stores intact |

## Model check

In `model/restart.rs`, 5 restored members hide a saved update unless the restore is recorded. Once it is, all 9 may be restored. One liar together with that many restores still hides one.

## Tests

`running_guard_does_not_hide_a_restore` and `three_running_members_keep_a_restored_shard_open`, in virtual time.

## Cost

The directory has a new finding and two new tables, which are empty until a restore. Earlier builds cannot follow the log after one. A restore hands off every shard. Every restart of the network takes 2 to 5 s longer, by calculation.

## Still open

- [A later entry](second-restart-hid-restore.md) has the reasons for the undetected cases.
- A restore of 5 or more of a shard's members, but of under 9 authorities, is not recorded, but [its members usually notice it](restored-members.md). One that loses under 2 epochs goes undetected.
- A handoff can complete before the verdict, for example if the ninth restored authority starts late. The shard confirms old versions until the verdict closes it.
- The reported period is the outage, not the time since the snapshot.
