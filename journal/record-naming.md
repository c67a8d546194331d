# Record naming

## Problem

Committees store registers under keys that derive from `(seed, record_index)`. Users have names, on several devices that never talk to each other. A blank device must find every record, `get` may report not-found only when that is true, and nothing stored may be common to two records of one owner.

The round trips below are counted from the protocol (a read is 1, a write 2). The counterexamples were derived on paper from the register's rules, by a model, and were not executed. Only option 4 was built, and only the last section is measured.

Option 5 has since [replaced](catalog-pages.md) the catalog of option 4, and [saves take fewer round trips](save-round-trips.md).

## Options

| Option | `get` of an uncached name | `put` of a new name | Records a name | Outcome |
|---|---|---|---|---|
| 1. One index sequence a device | Scan of every device | 2 round trips | 1 | Devices need unique numbers, and two can create one name with no conflict. |
| 2. One sequence an owner, with the content in it | Scan of all new records | 2 | 1 | Wrong answers after a race. |
| 3. Option 2, and re-read each entry that this device has no receipts for | O(n) reads | O(n) reads + 2 | 1 | A recovered device with 1,000 records makes 1,000 reads for each new name. |
| **4. Index from the name, and a catalog with one record a name** | 1 round trip | 5 | 2 | Chosen. |
| 5. Option 4, with about 80 names in each catalog record | 1 | 5 | about 1.01 | One committee sees the time of each of an owner's 80 creations, which is a pseudonym. |

## Why not option 2

It was the starting design. A new name claims the next index with `NotNewerThan(None)`, and devices cache the mapping from index to name. The wrong guess was that a name which a quorum read returns for an index is final. The conditional write guarantees that two writers are not both told "saved". It does not stop the loser's version from being visible first:

1. Device A stages name `a` at index 5 with version v1. Device B then stages name `b` there with v2 > v1.
2. A's commit arrives. Members commit v1 and sign no receipt, so A's outcome is unknown.
3. Device C reads index 5 and caches `a`.
4. B's commit arrives, and B is saved.

C now scans from index 6, so `get b` reports not-found for a saved record, and `put b` creates a second record with that name. If A resolves its unknown outcome by reading at step 3, it reports as saved a record that step 4 replaces. A deletion that is read in the same window can be replaced too.

## Design

- A record's index is 63 bits of a hash of its name, keyed by the seed. One name is one register, so `get`, `put` and `rm` have the register's guarantees whatever the cache holds, and `get` depends on one committee. Among 10,000 names, a collision has probability 5 × 10^-12. It gives an error, because the name is inside the ciphertext.
- The gap-free sequence of option 2 remains as the catalog, which holds names only. Duplicates and entries without a record are harmless, so a claim needs no persisted intent. `ls` is O(n) anyway, so it can afford option 3's re-reads.
- A new name is read, then its catalog entry is saved, then its content. Writing both at once would save 2 round trips, but a crash could leave a record that no other device lists. Skipping the read would save 1, but a `put` that fails because the name exists would then leave a catalog entry.
- An entry holds the version that its creation replaces. `rm` erases only the entries below its own deletion, so it cannot unlist a concurrent re-creation.
- A write persists the hash of its content first. A retry that finds this content knows that it is its own, and writes it again, because only receipts make a version final.

## Overlapping the steps of a new name

Storage tokens raised the 5 round trips to 7, and a `put` took 5.5 s on the reference network. Only the two commits must be ordered, since a staged version never becomes visible.

| Change | Round trips saved | Cost |
|---|---|---|
| Fetch both tokens during the read | 2 | A name that exists, but is not in this device's index, spends a token |
| Stage the content together with the catalog entry | 1 | The two committees see simultaneous requests. Only up to 64 KiB: at 384 kbit/s, 2 MiB would delay the entry by 87 s, and it stalls after 20 s |
| Commit both together | 1 | Rejected, as above |

Measured with the dev profile, on a local 16-peer cluster with tokens and 400 ms added to the client's round trip, in 3 alternating runs: a `put` of 4 KiB took 6.5 to 6.9 s before both changes and 4.2 to 4.5 s after them. A `get`, with the same start-up and 1 round trip, took 2.0 s. The two changes were not timed separately.

## Unknown outcomes

`rm` once exited with code 4 in a fault run. By reading, a write retried a conflict, but not a commit with under 7 receipts, which a concurrent writer or a failing disk causes. It now reads again and repeats the write, but only if the record is unchanged or holds that write ([one function](concurrent-writers.md) for all writes). Otherwise one command could take effect twice, before and after another writer.

## Costs

- Twice the records for small files: 7.9 KB of pieces, and one more secret to reshare, for each name.
- A name that is removed and created again has the same record ID, so its committee can link the two.
- The catalog write and the content write overlap or follow each other within a round trip, so colluding members of both committees can pair them on a quiet network.

## Measurements

One run of each command with the dev profile, on a 16-peer loopback cluster. The 2 cores had a load average of about 20 from other jobs, so wall times are upper bounds; `ls --cached` shows the time with no network. Most of the CPU time is common to every command that unlocks the state with Argon2id.

| Command | Round trips | Wall (s) | CPU (s) |
|---|---|---|---|
| `ls --cached` | 0 | 1.6 | 0.23 |
| `get`, 5 bytes | 1 | 1.9 | 0.23 |
| `get`, 2 MiB | 1 | 3.8 | 0.37 |
| `get`, missing name | 1 | 1.5 | 0.25 |
| `put`, new name, 5 bytes | 5 | 6.1 | 0.28 |
| `put`, new name, 2 MiB | 5 | 6.6 | 0.42 |
| `ls`, 2 records | 2 | 2.0 | 0.24 |
| `rm` | 6 | 4.6 | 0.26 |
