# Consent, and whole versions

## Problem

A device could overwrite, remove or cancel a release that it had never shown, so a recipient got
private text. Empty input from a failed pipeline replaced a record. `put` saved a mix of two versions
of a file that was rewritten meanwhile. Scripts reproduced each. The options below were compared by
reasoning, not by measurement.

## How a call gets consent

| Option | Outcome |
|---|---|
| Each front end checks its cache first | Rejected: the cache lacks exactly the unseen release. |
| Return an error, prompt, and repeat the call | Rejected for the command line: the first call has consumed a pipe, so the second would save 0 bytes. The page does this, since a browser can read a file again. |
| A callback in the write path, after the read that the write is conditional on | Chosen. One `Hazard` list serves every write, and a conflict checks again. |

The seen terms are in a new file, so the index keeps its format. The releases that a device saved
before that file existed count as seen, because its index has their receipts.

`--yes` accepts every hazard, so a script that always passes it is warned but not protected. The cost
on the other side is that `release cancel` on a blank device fails without a terminal, `--yes` or an
earlier `release list`.

## Detecting a rewritten file

| Option | Outcome |
|---|---|
| Size and modification time | Misses writes through a memory map, and writes within the time resolution. |
| Change time | Also fails an upload whose file was only renamed. |
| Copy the file first | Leaves plaintext on disk, and the copy can be torn too. |
| Hash while reading, read again, and compare the modification time | Chosen. It costs one more local read. |

## Failures

Folding trailing dots made the converted names `_.` and `_` collide, which a test did not expect.
exFAT ignores trailing dots, so the collision is right and the test changed.
