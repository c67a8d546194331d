# `rm` without a token reported success, and kept the catalog entry

Found by a model's review of an [earlier fix](removal-needed-a-token.md), and reproduced in virtual time.

**Cause.** Without a token `rm` writes no deletion marker. It skipped the entry of the interrupted upload, and dropped the intent that permits a repeat.

**Fix.** If the name has an entry, `rm` says that the encrypted name is still stored, with kind `no_tokens`. A repeat with a token erases it.

**Rejected.** Without a marker a copy of the device can still save the root, which an erased entry would leave unlisted, and deleted chunks unreadable. Keeping the chunks' keys for a later deletion would keep the removed content readable.

**Test.** `removal_without_a_token_reports_a_remaining_catalog_entry_and_its_repeat_erases_it`.

**Cost.** That `rm` exits with code 1.

An upload now [starts with a marker](discarded-upload-in-a-copy.md), so its `rm` needs no token and deletes the chunks: `removal_without_a_token_deletes_the_chunks_of_an_interrupted_upload`. The case above remains for an upload of an earlier build, whose ledger the test builds.

**Open.** The chunks of that upload, or of a wiped device, stay on the network, unreadable: `removal_after_a_wipe_deletes_the_chunks_of_an_interrupted_upload`.
