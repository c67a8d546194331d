# A device omits no member

**Found** by a model tester on real processes, in 6 of 9 runs. The guards restarted for 10 s, `release set` then reached 7 members, and 2 emptied disks and a departure lost it.
`check-in` still printed `saved`.

## Cause

A device whose guards failed asked storage peers for the directory within seconds, and then [sent up to 2 of them no request](finding-the-network.md) for 60 s. Four earlier fixes each moved
the damage: [blocked check-ins](avoided-members-block-check-in.md), [a leak](check-in-used-avoided-members.md), [missed writes](missed-writes.md) and starved writes. The writes that were exempt from the wait, those of releases, kept the
fault. Nearly all those contacts were useless, since the guards or the link came back.

## Options

They were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Make release writes wait too, and keep the rest | The smallest change. It keeps 3 kinds of exemption, and a 10 s restart still costs 60 s and shows the address |
| Write again to all 9 once the period ends | A member lacks the write for 60 s, and for 505 s if the command has exited |
| Never contact a storage peer | No leak and no state. But a network of under 32 peers has 3 guards, and their successors are storage peers. When all 3 left, 60 of 60 reads failed and 3 releases fired |
| Keep the first successor free of seats | The same as a fourth guard, which can leave too |
| A port that only guards open | A hostile storage peer listens on it anyway |
| **Never with 16 known guards. Otherwise as the last resort, and then the whole device waits** | Chosen |

No operation knows of the exposure any more: the connection to the guard waits. That deleted the list of avoided peers, the urgent writes, the probe for a known guard and the restaging of a write.
The first storage peers that a device asks are those that the directory would have promoted, so it usually meets a guard and does not wait.

In the tester's scenario on real processes, the check-in across the restart now took 11 s, both new versions had 9 holders, and the release fired.

## Wrong guesses

- The search first contacted one storage peer at a time, for 20 s. A blank device after a year then missed the one founder's address, of 13, that still had a peer. It now runs 4 attempts for 25 s.
- A blank device was expected to predict the successors too. In the test it met a storage peer first, and waited.

## `check-in`

It saved a check-in without a read, and took the 7 receipts for the answer. Members sign them for an unconfirmed record, whose release cannot fire. Withholding the receipts was rejected, because before the handoff no member
knows that a version has under 5 holders. The device now reports the failure of the read. The check-in is still stored, and counts if the record returns.

The same branch printed `saved` for ever after an interrupted `release set`, for a record without a release. That is now an error too.

## Cost

All of it falls on networks with under 16 guards.

- A command fails 15 s later if the guards refuse connections, as with a stopped local cluster.
- A device needs 60 s instead of about 10 s to find the successors of silent guards.
- An outage of the device's link that lasts over 60 s ends during the search of storage peers with a computed probability of a third. Up to 4 then see the address, and every command waits 60 to 90 s.

In a larger network, a device without a proxy needs a new `network.toml` if all the guards and stable addresses that it knows are gone.

## Tests

`release_reaches_9_members_after_an_outage_of_all_guards`, `every_command_succeeds_after_a_link_outage_with_two_members_down`, `device_that_knows_16_guards_never_contacts_a_storage_peer` and
`check_in_fails_while_the_release_cannot_fire_and_still_postpones_it` fail without the change.
