# The page's download of a file with a lost chunk never ended

Found by a model tester, after `abandon-shards`. `get` of the same file said that "the release is suspended", although it had none.

**Cause.** The chunk's permanent loss was returned as a committee's error. The page retries those without limit, and the command line took it for a check-in's.

**Fix.** It is `VaultError::LostChunk`, of kind `lost` and with its own hint. A chunk whose members can still return is retried as before.

**Test.** `lost_chunk_of_a_file_is_reported_as_a_loss_of_data`.

**Cost.** `VaultError` has a new variant.
