# A copy of a device deleted the chunks of a saved root

Found by reading, after [an earlier fix](root-with-deleted-chunks.md), and then reproduced in virtual time. `put` printed `Saved`, and `get` then missed a chunk.

Two copies of `TIWA_HOME` hold one upload. One discards chunks of it and is suspended before it deletes them, while the other saves a root with those chunks.

| Route | Cause | Fix |
|---|---|---|
| The name is removed, by any device, and two handoffs reclaim the marker | An upload of a new name took a second absence for "unchanged" | An upload first saves a permanent marker as its base, and a confirmed absence ends it. Versions never repeat, so every later write ends it in all copies |
| One copy saves the upload with an edited file, and the other overwrites that with the earlier content | An upload continued over any root that had one of its chunks | It continues over such a root only to save the same content again |

A read now tells whether a marker is permanent, so two devices that upload one name share a base. `rm` replaces that marker with a reclaimable one.

A model tester found that an outage during the marker's write ended the upload. That write is now retried like a chunk's: `upload_retries_its_base_marker_through_an_outage`.

**Rejected.**

- A permanent marker for each `rm` of an upload, the first fix. It missed an ordinary `rm` after the name had got content.
- One for each removal of a chunked record, until its chunks are deleted. It misses an overwrite that another device then removes.
- Not resuming in a copy. A disk image or a snapshot keeps every inode number.
- Ending every upload after two handoffs. Long uploads would never finish.
- Any check before a chunk's deletion, which a suspension can follow.

**Tests.** In `deleted_chunks.rs`, the two whose names start with `suspended_deletion` and the two that end with `suspended_for_two_handoffs`. Also `marker_of_a_removed_upload_is_reclaimed` and `start_of_an_upload_does_not_end_that_of_another_device`. The ledger's unit tests expected an upload to continue over an absent record, and now expect the opposite.

**Cost.** No stored or wire format changes.

- A chunked `put` of a name without content takes one more write, and its first version has counter 2. It takes the name's token first instead of last.
- Such an upload that an earlier build began starts again.
- The marker of an upload that is neither finished nor removed keeps its slot.
- A `put` that is interrupted after the commit of its root, and repeated with other content, sends every chunk again. If the length and the first 2 MiB are unchanged, it first exits once with code 4.

Roots that already lack their chunks cannot be healed.
