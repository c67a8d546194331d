# A catalog of pages

## Problem

The catalog had [one record a name](record-naming.md). Any entry could change without notice, through an erasure, a reuse or a concurrent claim, so `ls` and `rm` read all of them: 22 MB and 100 s among 1,000 names on 16 local peers. A recovery also read every record: 61 MB and 144 s. Both showed colluding members an owner's entries, and the recovery the records too, within seconds of each other.

**Roofline.** A listing must learn from a quorum that nothing has changed: one round trip and one header read, 21.7 kB. A recovery must download the names: 5,000 of 19 bytes are 95 kB, or about 230 kB on the link.

## Options

Only the last was built. The other rows are counted on paper, from the measured 21.7 kB of a header read, 30 kB of a small read and 54 kB of a small write.

| Option | `ls`, 5,000 names | `rm` | New name | Outcome |
|---|---|---|---|---|
| One record a name (before) | 5,001 reads, 109 MB | The same | 5 round trips, 2 tokens | |
| The same, and a log of changed entries | 2 reads | 2 more writes | 5, 2 tokens | A claim that was only read can still be replaced, so every foreign entry needs a proof or another read. Recovery stays linear |
| An append-only log with snapshots | 1 read | Takes a token | 5, 2 tokens | `rm` must work without a token, and must erase the name |
| One register with all names | 1 read | Writes 125 kB of names twice | 3, and 125 kB of names | Linear bytes. One lost shard loses the whole list |
| A fixed head with recent changes, and pages behind it | 1 read | 1 more write | 3, 1 token | One committee sees an owner's activity for ever. Moving entries from the head to a page needs a protocol across two registers, and the code for lost and unconfirmed entries would be replaced |
| **Pages in the existing sequence, whose last is the head** | 2 reads | 1 more write | 3, 1 token | Chosen |

In the chosen design an entry never moves. An old entry is a page with one name, so nothing is migrated, and the scan, the end marker and the repair of losses apply unchanged. The head changes its committee every 140 names.

## What makes it correct

A version that a quorum read returns [can still be replaced](record-naming.md#why-not-option-2) by a concurrent write. Three drafts failed on paper for that or a similar reason:

| Draft | Counterexample | Rule |
|---|---|---|
| A page is final once it reads as sealed | The seal is read, and then replaced by another device's entry, which the reader never sees | Only a device with receipts for the seal closes the page |
| Seal first, and then start the next page | After a crash in between, `rm` needs a token for its entry | The successor comes first |
| One entry a name, with the highest base version | A failed creation of a later generation absorbs the entry of a live one, and `rm` erases both | One entry for each base version |

A removal's own entry is erased last, in the write that announces the other pages. Until then every listing reads the record.

## Measurements

`command_costs.rs` and `catalog_pages.rs`: 12 peers in virtual time, one seeded run, an open connection with 1 s of round trip. Round trips are the call's duration over that of a small read. Bytes are both directions of the device's link. For 5,000 names the test writes 36 pages directly and only 2 records, so a call that read another record would lose its name.

| Call | Before | After |
|---|---|---|
| `ls`, 2 names | 1.1 to 1.5 round trips, 65 kB | 1.0, 43 kB |
| `ls`, 5,000 names | 109 MB (computed) | 1.0, 43 kB |
| `rm`, 2 names | 9.4, 249 kB | 8.1, 216 kB |
| `rm`, 1 / 5,000 names, on a recovered device | Linear | 8.1, 238 kB / 10.2, 322 kB |
| Recovery, 5,000 names, with connecting and 80 ms | 144 s for 1,000, on real processes | 4.5 s, 1,100 kB |

The first scan doubled its batch up to 8, and took 7.3 s and 1,141 kB. It now grows fourfold after a sealed page, up to 16. The test's links have 100 ms ticks, so a round trip there takes about 0.9 s. The bytes stay 5 times the roofline, because each page of 3.4 kB costs a whole read.

## What a member sees

The bytes above count the records that a call shows: `ls` reads 2, whatever the number of names, and neither is a named record. It read one for each name, and also every record that was new to the device. A recovery reads 36 pages, instead of 5,000 entries and 5,000 records. One link remains: a device marks its creation as complete only in its next write of the page, so other devices' next `ls` reads that one record.

The cost is the reason why [pages were rejected before](record-naming.md#options): a page's members see 140 creations by one owner. These odds are computed for 3,500 storage peers, and assume that timing always pairs a page's write with the record's. At peak a peer sees about 5 writes a second, so it often does not.

| For 140 names | One record a name | Pages |
|---|---|---|
| Some single peer relates 2 records by their creations | About 0 | 38% (5% for each of 9 members) |
| Some single peer relates 2 records by a recovery or a second device's first `ls` | Certain: 1,260 seats among 3,500 peers | No |
| Records that 1% of colluding peers relate by creations and listings | 1.0 on average | 1.0 on average: 12 with probability 8.6% |
| The same, with one recovery or second device | 12 | 1.0 |

So an owner with one device who never recovers is worse off against single peers, and every other owner is better off. No member learns who the owner is. The adversary analysis of the lab was not extended to creations.

## Other costs

- A lost page unlists up to 140 names instead of 1, and is 140 times as rare. Devices that know them add them again, a page at a time.
- The surviving version of the last page can lack names, so it now counts as a possible loss of the catalog's end.
- A recovery of more than 64 names has no digests. It lets the device replace a record unread only if that still has the counter of its creation.
- An owner's removals and creations contend for one page. Processes of one device take turns by a lock.
- Emptied pages are not reused, and the single entries of earlier builds are not compacted.
- `ls --long` and `ls --json` still read every record. Sizes in the catalog would show its members every overwrite.
