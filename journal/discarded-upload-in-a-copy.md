# A copy of a device deleted the chunks of a saved root

Found by reading, after [an earlier fix](root-with-deleted-chunks.md), and then reproduced in virtual time.

**Cause.** One copy of `TIWA_HOME` discards an upload, by `rm` or after 14 days. Its deletion marker is all that ends the same upload in the other copy. Two handoffs reclaim it, so that copy saved its root, while the first could still delete the chunks.

**Fix.** A deletion whose ledger has chunks outside the latest root writes a permanent marker.

**Rejected.** Ending every upload after two handoffs stops long uploads for good. Any check before a chunk's deletion can be followed by a suspension. A complete fix needs a conditional write of one record that both copies agree on, such as the first chunk; that changes the ledger's format, and sends a chunk twice in each upload.

**Tests.** The two tests in `deleted_chunks.rs` whose names end with `suspended_for_two_handoffs`.

**Cost.** Such a marker keeps its slot until the name is written again.

**Open.** `suspended_deletion_keeps_the_chunks_that_a_copy_of_the_device_saves_again` shows the rest: the name gets content after the copy was made, an ordinary `rm` removes it, and the deletion of the upload's chunks is suspended for two handoffs, until the other copy has resumed that upload and checked its chunks. Not yet tried: a permanent marker for each removal of a chunked record, which a reclaimable one replaces once the chunks are deleted.
