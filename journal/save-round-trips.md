# Round trips of a small save

## Problem

A `get` takes one round trip after connecting, and the register's write takes two. `put` took 3 for an overwrite and 5 for a new name, because it read first, and because a name's catalog entry was a new record with its own token.

## Options

| Option | Outcome |
|---|---|
| Skip the read if the device has a cached version | `Store` reports a conflict, but not that a record is unconfirmed or rolled back. The write would then renew a cached release that a lost version had cancelled. It would save the 22 kB of the read |
| **Read while staging, and hold the commit back** | Chosen. It takes the same round trips, and every check sees what it saw before. An outdated cache gets a conflict, and stages nothing |
| **Add the entry to an existing [page](catalog-pages.md)** | Chosen. It needs no token, and no read of the catalog's end before that token |
| Commit the page and the record together | 2 round trips. A crash between them leaves a record that `get` finds and `ls` does not |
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

An overwrite is at the register's limit. A new name is one above it, for the two ordered commits.

## Costs

- A version that is staged and then abandoned makes another process's next write wait up to 10 s. That needs a failed read or a loss, so the page is staged early only if the cache does not list the name.
- The page is read beside its write unless this device saved it under the current committee, which adds 22 kB.
- A save that needs consent, involves chunks or exceeds 64 KiB still reads first.
