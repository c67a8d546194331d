# Removed names were listed, or read as lost

Found by model testers. `ls` printed a removed name, and two handoffs later `get` exited with code 4, `lost`. A device takes a live catalog entry as proof that its cached content exists, and five routes left such an entry.

| Route | Fix |
|---|---|
| `rm` missed a second entry in a reused index | It reads every entry after it has erased the cached ones |
| `rm` kept the entry of a creation that had conflicted in a later generation | It also erases entries that expect an absence up to the deletion's configuration |
| The entry of a later, interrupted `put` counted as proof of a rollback | Only entries with a base below the cached version count |
| `ls --repair` listed every cached name again | It reads the record first |
| `rm` was interrupted after the deletion | It first raises the entry's base to the version that it deletes, which makes other devices read the record |

Reading only the free entries was rejected: another device can free and reuse any entry.

No format changes. A name that is already in this state needs one more `rm`.

## Tests

`crates/tiwa/tests/virtual_time/removed_names.rs` has one for each route.

## Cost

`rm` takes one more write, and reads the whole catalog as `ls` does. If any entry is unavailable it exits with code 4, after the content is removed.

## Open

The deletion waits only 10 s for the entry's write. A record with a release skips that write, which a model tester found could delay the cancellation. If such an `rm` is interrupted and never repeated, the name stays listed.
