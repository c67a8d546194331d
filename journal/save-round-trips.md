# Round trips of a small save

## Problem

A `get` takes one round trip after connecting, and the register's write takes two. `put` took 3 for an overwrite and 5 for a new name, because it read first, and because a name's catalog entry was a new record with its own token.

## Options

| Option | Outcome |
|---|---|
| Skip the read if the device has a cached version | `Store` reports a conflict, but not that a record is unconfirmed or rolled back. The write would then renew a cached release that a lost version had cancelled. It would save the 22 kB of the read |
| **Read while staging, and hold the commit back** | Chosen. It takes the same round trips, and every check sees what it saw before. An outdated cache gets a conflict, and stages nothing |
| **Add the entry to an existing [page](catalog-pages.md)** | Chosen. It needs no token, and no read of the catalog's end before that token |
| Commit the page and the record together | 2 round trips. A crash between them leaves a record that `get` finds and `ls` does not. [Chosen later](#a-new-name-in-two) |
| Write the entry in one phase, replicated, and stage the record unpaid | 2 round trips. Not built: members need a new kind of version, in handoffs too, and a pool of unpaid versions. Without a conditional write, each entry needs its own record and token again |

## Measurements

`command_costs.rs`: 12 peers in virtual time, 4,000 bytes, an open connection with 1 s of round trip, one seeded run of each build. Round trips are the call's duration over that of a small read.

| Round trips, link bytes | Before | With the concurrent read | Also with pages |
|---|---|---|---|
| `get` | 1, 30 kB | 1, 30 kB | 1, 30 kB |
| Overwrite | 3, 76 kB | 2, 76 kB | 2, 76 kB |
| New name | 4, 130 kB | 4, 130 kB | 3, 129 kB |
| New name, with tokens | 5, 156 kB | 5, 156 kB | 3, 132 kB |
| First name, without / with tokens | 4, 130 kB / 5, 156 kB | The same | 4, 151 kB / 5, 156 kB |

An overwrite is at the register's limit. A new name was one above it, for the two ordered commits.

## A new name in two

Two things each forced a third round trip: the record's commit waited for the page's, and its staging waited for its token. Either change alone therefore gains nothing on a network with tokens.

| Question | Choice | Rejected |
|---|---|---|
| The token | Members stage up to 32 small records a shard unpaid, and want the token at the commit | Fetching it ahead: the record's ID follows from a name that is not known yet. Counting every staged record as unpaid, which needs no memory, but breaks the write-back of every interrupted creation |
| Unpaid records that are abandoned | They stay until the next handoff, and a full pool costs one round trip | Expiry. Another member may hold the commit, and the record would be unreadable |
| A paid commit that reaches one member before a crash | One attestation admits the write-back of a version that the member has staged | Five, as otherwise: they do not exist, and the read would be refused until a handoff. A token from the reader, who may have none |
| The entry | Both commits leave at once, and `put` needs the receipts of both | An entry in a replicated header, written in one phase. It cannot be conditional, so each device needs a register of its own, which every `ls` reads. Each member would also hold a whole encrypted name |
| A record whose entry was lost | Its version has a tag in 16 bits of its random part. A device that replaces a tagged version, and has no entry for it, reads the catalog beside the record and adds one | Checking at every overwrite, which shows the page's members all of them. Taking counter 1 as the tag, which misses a name that is created again |
| The first name | Page 0 is staged beside its read, unless the device has 8 tokens or fewer | The same in a batch: a test found that it wasted a token there |

| Round trips | Before | After |
|---|---|---|
| New name, without / with tokens | 3 / 3 | 2 / 2 |
| A name that was removed | Not measured | 2 / 2 |
| First name | 4 / 5 | 2 / 2 |

On [the reference network](a-reporters-tasks.md), with connecting, a new name now takes as long as an overwrite, and twice a `get`.

The promise that a saved name is listed is unchanged. What became weaker: a `put` that did not succeed could leave only an unused entry, and can now leave an unlisted record. That needs the loss of the page's commit and not the record's, and lasts only if the device never lists again and no device saves that name. A test that drops the call at 7 times never produces it, so another builds that state directly.

A member's pool is in memory. After a restart it takes its unpaid records for paid, until the handoff that the restart causes. One lying member can have any number of small records committed in its shards without tokens, as it already could through a handoff.

## Costs

- A version that is staged and then abandoned makes another process's next write wait up to 10 s. That needs a failed read or a loss, so the page is staged early only if the cache does not list the name.
- The page is read beside its write unless this device saved it under the current committee, which adds 22 kB.
- A save that needs consent, involves chunks or exceeds 64 KiB still reads first.
