# Losses and refusals that no rule of the handoff can prevent

A model's review listed these as exceptions to the brief. Each has an expected failure in the simulator. In each, the members that
a handoff can reach have the same bytes in two histories that need different results, or have too few shares.

The brief fixes the numbers: a write is saved with 7 of 9 receipts, and any 4 peers learn nothing, so a read needs 5 shares.

## Too few shares

A write must complete while 2 members are unreachable, so only 7 may ever have a share. Resharing needs 5 of them, and takes time.

| Faults before the next handoff | Shares left | Test |
|---|---|---|
| 2 false receipts and 1 departure | 4 | `write_survives_2_false_receipts_and_a_departure` |
| 3 holders deal nothing | 4 | `write_survives_3_members_that_deal_nothing` |
| 5 members collude | 4 at most | `write_survives_5_colluding_members` |

A rule that rebuilt the record from those 4 peers would let 4 peers read it. A proof of storage does not help, because a liar can discard its
share afterwards. Only the window can shrink: see `missed-writes.md`. A version that a handoff has carried now [survives](seven-signer-handoff.md) these
faults even if 2 members missed that handoff. The computed losses from churn alone are the same event, with enough departures in one window.

## Equal views

| The reachable members | History A, which should be confirmed | History B, which must be refused |
|---|---|---|
| 6, after a crash of all peers | No later write | A later write missed 2 of them, and the disks of 4 were restored to before it |
| 6, of which 3 kept running | No later write. Two failures and a departure took the other 3 | A later write missed 2 of them, and 4 hide it |
| 5, of which 3 kept running or stopped cleanly | No later write | A later write missed 2 of them, and 3 hide it |

A snapshot of a running disk is the disk after a crash at that time. The directory cannot tell them apart, since it records no write, and
must not: that would publish the time and shard of each.

The first row refuses, because restores are ordinary faults and a stale read is worse than a refusal. The others confirm, because
History B needs 3 or 4 liars besides 3 or 4 absent members, and refusing would break the promise for 2 failures and a departure. The tests are
`six_intact_members_confirm_records_after_a_crash` and `handoff_with_5_seals_and_3_liars_gives_no_stale_read`.

A firing is an update like a write, so the same views let a release fire twice. In an unconfirmed shard, no reachable member may know
that a record has fired. Refusing its overwrite would therefore mean refusing every overwrite, which is the owner's only remedy for an unconfirmed record.

## Withheld fragments

An owner can give a version to 4 honest members and one accomplice, which deals its share and sends no fragment. The others see the same as
when a saved version has lost 4 of its 9 fragments, and the fifth holder is slow. That needs the wait of 72 s and the `degraded` status.

Carrying only commits with 7 receipts would separate the two, but members never see receipts, and a writer can stop before it sends them.
Signing before the fragments arrive would shorten the seal, but the new members could then no longer ask the previous ones. Neither was tried.
`owner_and_one_member_keep_a_shard_sealed_for_under_20_s` and `owner_and_one_member_do_not_degrade_the_network_status` are expected to fail.
