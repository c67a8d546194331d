# A download to standard output did not erase the plaintext of a crashed one

Found by a model tester.

**Cause.** Only the creation of a staging directory erased abandoned ones, and a streamed download creates none.

**Fix.** `Vault::send_content` erases them too. Erasing when a vault opens was rejected: overwriting 8 GiB would delay a check-in.

**Test.** `download_into_memory_erases_the_plaintext_of_a_killed_download`.

**Cost.** Each such download lists the state directory.
