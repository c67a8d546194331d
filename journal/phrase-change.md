# Moving to a new recovery phrase

## Problem

Every key derives from the seed, so a stolen phrase reads new records for ever. A move takes hours for a large vault on a slow link, and can be interrupted while deadlines run.

## Order of the steps

| Option | Why not |
|---|---|
| Move one record at a time | After an interruption neither phrase has every record, and `get` would report a saved one as not found |
| Switch first | The same, for the new phrase |
| Switch last | The old state must then check in for the new seed, so it would hold that under the stolen seed's key |
| **Copy, switch, then move the releases** | Chosen. The device's seed always has every record, and only the new state holds the other seed |

A cancellation under the new seed would not reach a release that is still under the old one, so such a record refuses changes until it has moved. A release that this device has not shown needs consent,
or the move would adopt a thief's recipients.

The switch replaces several files. Exchanging two directories is atomic, but `TIWA_HOME` can be a mount point, hold other files, and link to an `identity` on another disk. The name of the new state's
subdirectory records each step instead, and opening the state completes them without a key.

## Speed

A removal writes the catalog twice and the release index once, and concurrent ones conflict on those records. The move instead deletes small records directly, 32 at a time, empties each catalog page once,
and saves all new index entries with one write.

## What it costs

- Members that see both can relate the old and the new records by their times and sizes.
- Fired versions cannot be deleted, so the old phrase still reads them.
- Between the two writes of one release, both phrases have it. If the old one fires then, the move cancels the new one, unless that has fired too.
