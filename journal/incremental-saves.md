# Incremental saves

## Problem

Appending 27 bytes to a directory of 205 MB moved 531 MB and spent 400 tokens, and reading one note downloaded all of it. The content was one byte stream in chunks of 512 KiB, whose keys were new for each upload.

## Roofline

A record of 4 KiB costs about 30 kB to read and 55 kB to write, because 9 members each get a circuit. A write takes 2 round trips, and the read before it 1. So the least for any edit is **one read and one write of the named record: 85 kB and 3 round trips**. Each further record that an edit touches adds its write (55 kB and a token), a check before the root (22 kB) and the deletion of the one that it replaces (67 kB). The number of records decides the cost, and not their bytes.

## Options

Only the last was built. The other figures are calculated from those costs, for one edited note in 500 MB.

| Design | Edit | Other costs |
|---|---|---|
| Cut the one stream at content-defined boundaries, a record for each part | 1.3 MB with parts of 512 KiB; 4 times the tokens with smaller ones | Each record's size class shows a boundary, and pads by 17%. A renamed small file moves in the stream |
| Packs that are reused only whole | One pack, 250 kB or more, and the manifest | No unused bytes, so no key for each blob. A stream cannot know that a pack is whole before it has passed it |
| Blobs in packs, and a manifest tree in records | 4 new records, about 650 kB and 4 tokens | |
| **The same, and the newest blobs and nodes stay in the root** | **96 kB and no token, measured** | The root grows to about 64 KiB, and each save reads and writes it |

The root works like the memory table of a log-structured tree. There is no second code path: a pack that is small when the save ends is put into the root instead of a record.

## Keyed boundaries

Truong, Merz, Scarlata, Günther and Paterson (*Breaking and Fixing Content-Defined Chunking*, 2025), and independently Alexeev, Percival and Zhang (*Chunking Attacks on File Backup Services using Content-Defined Chunking*, 2025), recover the chunker's key of Borg, restic, Tarsnap, Bupstash and Duplicacy from the lengths of chunks of known content. The key then fingerprints other files. We could read only summaries of both. A keyed gear table is not a pseudorandom function, so we assume that exact lengths reveal it.

| Defence | Decision |
|---|---|
| A block cipher over the rolling hash, which the first paper proves secure | Not used: one more cipher call for each byte, and no maintained library has it |
| The library's `seed` | Not used: 64 bits, XORed into a public table. The table derives from a 256-bit key instead |
| **Show no length** | Members see only packs, and a full pack has a fixed size class. The last pack of a save shows the changed bytes to within a factor of 1.5, to members who cannot tell whose it is |
| **A key for each record**, not for each owner | A recipient sees exact lengths and keys. With one key for each owner, two releases with a common file would show that they have one sender, even if one is anonymous. The cost is that two records share no data |

What remains: a guard that can make its user save chosen edits sees roughly the length of the blob around each.

## What a recipient must not get

A pack outlives most of its blobs, so each blob has its own key, and only the nodes of a version hold the keys of its blobs. Modification times and link targets would be new information about an anonymous sender, such as a time zone or `/home/NAME`, so they are encrypted for the owner.

## Deletion

A content-addressed store deletes a chunk while another writer is reusing it, unless it locks or waits. Here a root may reuse chunks only from the version that its conditional write replaces, and a new chunk's ID depends on the upload. That needs neither.

It also removed a rule. An upload used to continue over its own root, which had caused [two](root-with-deleted-chunks.md) [faults](discarded-upload-in-a-copy.md). Now any new version ends an upload, and its chunks are reused through that version like any others.

Reuse adds one danger: an overwrite no longer replaces a lost chunk. The root therefore has the time of the latest recorded loss that its chunks were checked after.

## Chunks of a release

The aim was to delete the unused chunks of a record with a release too. It conflicts with the promise that nobody can delete a fired record's chunks, even with the recovery phrase. A chunk's members do not know its root, and the root's members give the owner the same after the firing as before. So whatever lets the owner delete a chunk before the firing lets a captor delete it afterwards.

The first version derived the chunks' keys from the seed. We kept the promise instead: a root with a release omits the secret. What stays on the network is now the changed data, and not the whole directory for each edit.

Both are possible only with a change of the members. One is a second shared secret, which they give to the owner only until the firing, and reshare in handoffs.

## Tests

`tree/tests.rs` checks the format without a network. `incremental_model.rs` runs two devices with random edits, interrupted saves, ledgers from a backup, updates, a release and a removal. After each step a third device must read the expected version, and at the end exactly the needed chunks must exist.

## Wrong guesses

- The rest of a first upload went into the root too. A later edit would then have moved the offsets of hundreds of files, and changed all their leaves. Only a save that fills no pack uses the root now.
