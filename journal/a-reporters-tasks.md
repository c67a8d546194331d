# A reporter's tasks, on two links

## Problem

The lab drove `Client`, so its figures had no connecting, catalog, token or device file. `tiwa-lab vault` now times what a user does. These are its first runs.

**Method.** `tiwa-lab vault workloads/reference.json --peers 16 --mobile`, once with `--tasks files,names --repeats 3` and once with `--tasks directory --repeats 2`, at `de4cf6a7`. Links have 80 ms, 20 ms of jitter and 0.5% loss, tokens are required, and there is no other user. It was the dev profile, on a machine with 3 times more runnable threads than cores, so **times are indications**. Content, sizes and edits are random. Bytes count both directions, with the packets that the link drops. A cell has the median of 3 runs, the range of 2, or a single run.

**Limit.** A round trip through the overlay took about 0.55 s, and connecting 0.2 s. A read needs one round trip and a save two. 500 MB need 145 s upwards at 50 Mbit/s with the code's 1.8 bytes for each, and 80 s downwards.

| Task | 50 Mbit/s: s | kB | 384 kbit/s, 600 ms: s | kB |
|---|---|---|---|---|
| `get`, 4 kB | 0.8 | 63 | 2.9 | 48 |
| `put`, 4 kB: an overwrite | 1.5 | 117 | 5.5 | 123 |
| a new name | 1.5 | 155 | 6.8 | 209 |
| a new name among 5,000 | 1.9 | 161 | 7.1 | 214 |
| `ls`: 1 name / 5,000 | 0.8 / 1.2 | 57 / 72 | 3.6 / 4.1 | 67 / 67 |
| `rm`: among 2 names / 5,000 | 5.0 / 7.8 | 280 / 338 | 15 / 21 | 274 / 351 |
| `mv`, 4 kB | 7.3 | 430 | 23 | 477 |
| `init --recover`, 5,000 names | 3.1 | 847 | 23 | 1,722 |
| `ls --long`, 5,000 names | 67 | 89,000 | | |
| `put`, 200 small files | 15.4 | 10,200 | | |
| `release set`, 4 kB, the first | 9.4 | 469 | | |
| `check-in` | 2.0 | 132 | 6.1 | 124 |
| 300 kB: `get` / one line | 1.0 / 2.2 | 641 / 978 | 15 / 24 | 1,530 / 2,724 |
| 10 MB: `put` / `get` | 21 / 5.6 | 24,500 / 15,300 | | |
| one line | 2.4 | 284 | 18 | 608 |
| *500 MB in 2,000 files* | | | | |
| First save / download | 430 / 129 | 1,201,000 / 758,000 | | |
| No change | 1.9 to 2.0 | 57 to 150 | 6 to 15 | 178 to 548 |
| One line in a note | 3.1 to 5.9 | 160 to 519 | 13 to 30 | 579 to 1,218 |
| The same with a release, the higher of 2 | 3.5 | 360 | 21 | 1,006 |
| A renamed photo | 3.3 to 7.2 | 241 to 917 | 14 to 25 | 913 to 1,272 |
| One line in a photo | 3.2 to 6.0 | 311 to 400 | Up to 29 | Up to 1,352 |
| One note | 1.5 | 279 to 309 | Up to 13 | Up to 760 |
| One note, on a new device | 2.4 | 396 | 12 | 587 |
| Update after three edits | 1.5 to 3.0 | 139 to 413 | Up to 15 | Up to 670 |
| List of files, on a new device | 6.1 | 3,356 | 106 | 3,729 |
| `release set`, which checks each chunk | 54 | 22,000 | | |
| `mv` / `rm`, with that release | 26 / 135 | 1,626 / 68,000 | | |

The page makes the same calls. Its own actions were tested with 102 names, and not timed.

## Beside restic

`large_directory.rs`: the command line through a TCP proxy with 50 Mbit/s and 80 ms, to 16 peers without delay, one run. restic's bytes are the growth of a local repository, without protocol or redundancy. Each edit follows the previous one.

| kB | Tiwa | restic |
|---|---|---|
| First save | 1,171,000 | 500,000 |
| No change | 25 | 0.4 |
| One line in a note / a second | 91 / 105 | 120 / 120 |
| Renamed photo | 173 | 113 |
| One line in a photo | 247 | 2,387 |
| Removed document | 279 | 113 |

## What the runs found

| Gap | Change | Gain by itself |
|---|---|---|
| A batch's time grew with the names | [Shared copies of the index](device-index.md#copies) | Per 1,000 names, 83 to 171 s became about 80 s, measured up to 2,000 names |
| A batch read each new name, and again after 10 s | It reads the catalog | 70 to 51 MB and 77 to 63 s for 1,000. 200 files took 17.1 s before both changes |
| An unchanged directory wrote its root | It writes nothing | 3.3 to 1.9 s; through the proxy, 73 to 25 kB |
| `ls --long` read 8 records at a time, each after a random delay | Up to 56, without the delay above 64 names | 62 to 67 s, against a computed 650 s |
| The page read every record of a new device at once, and drew every row | It shows 100, and reads a new one on request | Not timed |
| After `mv`, an update reported false conflicts | Baselines follow the record's salt, not its name | Found by a walk through the commands |
| A device took 1,008 tokens, and 500 MB need 1,192 | `tokens refill --count` | |

## What stands in the way

- **A thin link with a short buffer.** Messages of hundreds of kB are sent 2 to 3 times over QUIC, while the TCP proxy shows no such growth. The first guess was the client's first window of 512 KiB. With 128 KiB, the bytes of a 300 kB save stayed at 2.7 MB, so that was not the main cause. Hedges of late pieces may be; it was not isolated.
- **The root grows with each edit,** to about 100 KiB, and every save reads and writes it. The save that empties it also writes packs, which gives the higher value of each range. Caching the root would save its download, but a seized device would then hold the keys of a removed record.
- **A file of up to 2 MiB is one record,** so an edit uploads all of it. As a tree it would take a second round trip to read.
- **200 small files** need 3,800 circuits. The client used a quarter of a core, and bulk transfers ran at under half of the link's rate, so the limit is probably the guard's share of this small network.
- **`rm` takes 8 round trips and `mv` 13,** because each of their writes must be saved before the next.
- **`ls --long` and `ls --json` read every record.** A size in the catalog is right only if each overwrite also writes a page, which shows the page's members every overwrite. `ls --short --json` gives scripts the names alone.
