# Deleting the chunks of a release

## Problem

Nobody may delete the chunks of a fired version, even with the owner's device and recovery phrase. A chunk's members do not know its root, and the root's members gave the owner the same after the firing as before. So whatever let the owner delete a chunk before the firing let a captor delete it afterwards, and a root with a release dropped that secret.

Every edit of such a record then left its replaced chunks on the network, and `rm` left all of them: 900 MB for a directory of 500 MB.

The owner needs a secret that the network gives out only until the firing.

## Options

Only the last was built. The others were rejected on paper.

| Option | Outcome |
|---|---|
| The device keeps the secret, and erases it at the firing | The owner is detained at that time, with the device |
| Members withhold the release's attachment after the firing | Every member has all of it, so one hostile member and the phrase are enough |
| Members withhold an extra stripe | A newcomer rebuilds its fragment from the whole stripe |
| Members refuse the owner's reads of a fired record | The owner could not go on editing, and any recipient has the shared secret |
| A second shared secret in the version | Changes every dealing, seal and manifest of a handoff |
| A key record with its own deadline | Two check-ins that can disagree. If only the key's is saved, it outlives the firing |
| A key record on another committee, which wants 7 signed statements that the record has not fired | One more round trip, a new signature and request, and that committee learns the record's ID |
| A chunk's members want that statement | Shows each of them the root, and a rename cannot move the chunks |
| **A key record in the same shard** | Chosen. A member has both states, so it needs no message: it loads one more row. Handoffs carry it like any record |

## Design

The *companion* has the record's owner key. A header whose read key equals its owner key is a companion's, so no stored format changes. The first plan flipped one bit of the record's ID, but a shard follows from a hash of the whole ID. A companion's ID therefore has a prefix and that hash in the clear.

The companion holds a random key, and the root holds the chunks' secret under it. The reverse, with the secret in the companion, fails after a rename: a companion that stays behind would give the secret of a record that has fired under another name.

| Where the secret could survive the firing | Rule |
|---|---|
| A device lists the replaced chunks before it writes, and the old version fires instead | The list is masked under the companion's key |
| A save opens the secret, the release fires, and the save continues in the name's successor | A root that follows a sealed one never has the secret in the clear, even without chunks |
| The companion is read just before the firing, and the root just after it, from the successor | A prefetched key is dropped if the name has got a successor meanwhile |
| `mv` | The new name gets the secret only after the old name and its companion are gone |

The last three were found by reading, before any test.

A member refuses once it has voted. A firing has 7 votes, so 4 liars and the 2 honest members that have not voted hold 6 shares, until those learn of the firing. That needs the phrase in those seconds, and with it the captor could have cancelled the release.

## Tests

`released_chunks.rs` overwrites, removes and renames a released directory, on two devices and across a handoff. It interrupts a removal after the ledger is written, lets the release fire, and finds that the ledger gives no owner key and that the companion is unreadable, also two handoffs later. `incremental_model.rs` now requires exactly the needed chunks with a release too. The models and the simulator have no companion.

## Costs

- One token and 4 KiB for each released record that has chunks, and a read of 30 kB beside each save of it.
- Its members learn that it has chunks, and can tell a save's read from a download.
- `rm` of a release now reads its list of files first. It waits for that as long as for its catalog entry, so the cancellation can take 2% of the time until the deadline instead of 1%.
- Whenever the key is missing, chunks stay. No failure deletes one.
