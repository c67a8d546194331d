# A device index that is not rewritten whole

## Problem

The index holds about 1.2 kB of receipts for each record that the device saved. With 5,000 records its file has 8.5 MB. Every load decrypted and decoded it, and every update did that twice and then wrote it. A `put` makes at least three updates.

## Options

| Option | Outcome |
|---|---|
| An embedded database | Its page count and write pattern show the record count and activity, and it keeps freed pages with removed names |
| One file for each range of record indexes | An update of a record and its intent would span two files |
| An append-only log | Its size counts the commands, and a torn tail needs recovery |
| **A base file, one padded file of changes, and the decoded base kept in memory** | Chosen. Both files are replaced atomically, so readers still take no lock |

An index of up to 256 KiB, about 100 saved records, is still one file. An update that drops a name rewrites the base, because a seized device must not hold removed names. So `rm` still writes the whole index twice.

## Measurements

`measure_index_of_5000_records`, in the test profile, on a machine with 3 times as many runnable threads as cores. The times are indications: 3 calls each, and 1 first load.

| 5,000 records | Time (ms) | Bytes written |
|---|---|---|
| First load in a process, as every load was before | 139 | |
| Later load | 11 to 46 | |
| Update | 26 to 101 | 66 kB |
| Update that rewrites the base, as every update did before | 120 to 287, without the two decodings that it also had | 8.5 MB |

In the test, 100 updates of different records rewrite the base 1 to 3 times.

## Copies

A load still cloned every record, because callers own their `Index`, and a save makes about 20 copies. The lab found it: batches of 1,000 new names took 83, 87, 105 and 125 s, and the last 800 took 137 s. Cloning and freeing were over half of the client's profile.

| Option | Outcome |
|---|---|
| Share each record's receipts | Already in that run. The names and the map itself remain |
| A persistent map from a library | `imbl` has the interface and a diff, but is under the MPL. `rpds` has no diff |
| **256 shared buckets by the first byte of the record index** | Chosen: 100 lines, and the same encoding. A copy takes 130 reference counts, and a comparison skips shared buckets |

[A batch](a-reporters-tasks.md) now takes the same time among 200 names and among 4,000.

## What remains

A new process decodes the whole base once. Moving the receipts out of the index would shrink it about tenfold.
