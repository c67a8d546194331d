# Incremental saves

## Problem

Appending 27 bytes to a directory of 205 MB moved 531 MB and spent 400 tokens, and reading one note downloaded all of it. The content was one byte stream in chunks of 512 KiB, whose keys were new for each upload.

## Roofline

When this was designed, a record of 4 KiB cost about 30 kB to read and 55 kB to write, because 9 members each get a circuit. A write takes 2 round trips, and the read before it 1. So the least for any edit is **one read and one write of the named record: 85 kB and 3 round trips**. Each further record that an edit touches adds its write (55 kB and a token), a check before the root (22 kB) and the deletion of the one that it replaces (67 kB). The number of records decides the cost, and not their bytes.

## Options

Only the last was built. The other figures are calculated from those costs, for one edited note in 500 MB.

| Design | Edit | Other costs |
|---|---|---|
| Cut the one stream at content-defined boundaries, a record for each part | 1.3 MB with parts of 512 KiB; 4 times the tokens with smaller ones | Each record's size class shows a boundary, and pads by 17%. A renamed small file moves in the stream |
| Packs that are reused only whole | One pack, 250 kB or more, and the manifest | No unused bytes, so no key for each blob. A stream cannot know that a pack is whole before it has passed it |
| Blobs in packs, and a manifest tree in records | 4 new records, about 650 kB and 4 tokens | |
| **The same, and the newest blobs and nodes stay in the root** | **91 kB and no token, measured** | The root grows to about 100 KiB, and each save reads and writes it |

The root works like the memory table of a log-structured tree. There is no second code path: a pack that is small when the save ends is put into the root instead of a record.

## Measurements

`large_directory.rs`: 2,000 files of random bytes (1,500 notes, 400 documents, 100 photos), 16 real peers, and a proxy with 50 Mbit/s and 80 ms. The dev profile ran once, on a machine with 3 times more runnable threads than cores, so the times are only indications. They include 0.3 s for the passphrase. Bytes are those of both directions. For restic they are the growth of a local repository, which omits all protocol and redundancy.

| Step | Before (calculated) | First version | Final version | restic |
|---|---|---|---|---|
| First save | 1.2 GB | 1,182 MB, 230 s | 1,167 MB, 240 s | 500 MB |
| No change | All | 73 kB, 3.2 s | 73 kB, 3.5 s | 0.4 kB |
| One line in a note | All | 91 kB, 3.2 s | 91 kB, 3.4 s | 120 kB |
| A second line | All | 106 kB, 3.5 s | 105 kB, 3.6 s | 120 kB |
| Renamed photo of 3.9 MB | All | 410 kB, 7.5 s | 121 kB, 3.8 s | 113 kB |
| One line in a photo | All | 627 kB, 8.2 s | 307 kB, 5.3 s | 1,077 kB |
| Removed document | All | 190 kB, 3.1 s | 213 kB, 3.5 s | 113 kB |
| One note, on a new device | All | 990 kB, 2.6 s | 407 kB, 2.7 s | |
| List of files, on a new device | All | 4.1 MB, 4.7 s | 2.9 MB, 5.0 s | |
| Update after those edits | All | 265 kB, 2.7 s | 168 kB, 2.3 s | |
| One line in a note, 384 kbit/s and 600 ms | All | | 215 kB, 9.9 s | |
| One note, the same link | All | | 235 kB, 7.9 s | |
| `mv` | | | 898 kB, 12.7 s | |

All files are in one directory, which is restic's worst case: it stores a directory's listing as one blob. The saves follow each other, so the later ones carry a larger root.

| Change between the two versions | Gain |
|---|---|
| Nodes of 2.5 KiB instead of 4, and 32 KiB of each level in the root instead of 16 | A rename writes no chunk: 410 to 121 kB |
| A few small chunks use the open connection, all at once | A save that writes or deletes a chunk took 12 or 13 round trips in virtual time. The save now takes 6, and the deletion 5 |
| 192 small packs instead of 64 | The note had been in a pack of 512 KiB: 990 to 407 kB. It costs about 70 more tokens here |

The list of files also gained from a change of [early replies](early-replies.md), which send a small piece twice.

**What stands in the way.** An edit is at the limit of 3 round trips. Its other time is the connection, and reading 500 MB twice and hashing it three times. A cache of file times would remove that, but would miss a write that keeps the time. One note takes 4 dependent reads: the root, a branch, a leaf and the pack. The first save sends 2.2 bytes for each, of which the code takes 1.8 and unfilled packs about 4%.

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

At first a root with a release dropped the secret that deletes its chunks, so they stayed on the network. A [companion record](chunks-of-a-release.md) now keeps it until the firing.

## Renaming a record

A name determines its record's keys, so `mv` creates one record and removes another. That breaks the rule above: for a while two roots hold the same chunks.

| Option | Outcome |
|---|---|
| Copy the chunks | Safe, and costs a download, an upload and all the tokens |
| Take the owner secret out of both roots during the rename | Loses data on paper: a device whose overwrite was killed has the old chunks in its ledger, and deletes them after its next save of that name |
| **A record for the old name that lists the moved chunks, which every deletion reads** | Chosen. One token, and one read before each deletion. The new root gets the owner secret only after the old name is gone, and only if no other rename has listed the chunks |

A release is set on the new name before the old one is removed, so an interruption leaves two releases and never none.

## Many small files

Each new name wrote the catalog's last page, one after the other: about 170 s for 200 files. `put` of several paths now reads all records, saves all entries in two page writes, and writes the records in a window of up to 56. `many_files.rs` took 10.7 and 11.7 s in two runs under the conditions above, and 9.1 s for 200 overwrites. The cost is that members can relate those records by their times.

[Later figures](a-reporters-tasks.md) are of the reference network.

## Tests

`tree/tests.rs` checks the format without a network. `incremental_model.rs` runs two devices with random edits, interrupted saves, ledgers from a backup, updates, a release and a removal. After each step a third device must read the expected version, and at the end exactly the needed chunks must exist.

## Wrong guesses

- The rest of a first upload went into the root too. A later edit would then have moved the offsets of hundreds of files, and changed all their leaves. Only a save that fills no pack uses the root now.
- A sparse file was the page's test of a long upload. It became one repeated blob, and the upload ended before the test could cancel it.
