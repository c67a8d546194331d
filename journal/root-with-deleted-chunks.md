# `put` saved a root whose chunks were deleted

Found by a model tester. `put` printed `Saved`, and every `get` then failed with "a chunk of the content is missing".

| Route | Cause | Fix |
|---|---|---|
| The root's receipts are lost, another device removes the record, and two handoffs reclaim the marker | The retry took a second absence for "unchanged" | A root write over an absent record stores the start of the generation as its base. The upload ends once that may be reclaimed |
| A copy of `TIWA_HOME` runs `rm` while the upload runs | A changed version ended only an upload whose root had been sent | Any other version ends the upload |
| The same, and the marker is reclaimed | The chunks were checked only at the start | They are checked before each write of the root. One missing chunk ends the upload, since its deleter may go on |
| The upload expires in a copy, after 14 days | The deletion changed no version | The expiry first rewrites the record, so the copy's root conflicts |

Wrong guesses: ending every upload after two handoffs would stop long uploads of new names for good. Checking the chunks is not enough for the expiry, because the deletion can follow the check.

A model tester read two faults in the first fix, which have no test. The expiry's rewrite counted as consent to another device's release terms, so it now waits until those are shown. The token check counted the chunks of an ended upload as reusable.

The ledger keeps its format. Roots that already lack their chunks cannot be healed.

## Tests

`crates/tiwa/tests/virtual_time/deleted_chunks.rs` has one for each route. A unit test expected an unsent upload to outlive a changed version, and now expects the opposite.

## Cost

A chunked `put` opens one more connection, and reads each chunk's header. It starts again if the record gets a new version meanwhile, even from `release set`, or if one chunk is lost. An expiry costs one write, and a token if the name is new.

Two further routes, and the rule that replaced the first fix above, are in [a later entry](discarded-upload-in-a-copy.md).
