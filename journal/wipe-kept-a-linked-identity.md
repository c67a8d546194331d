# `wipe` kept an `identity` that was a symbolic link

A model tester's lead, reproduced in a unit test. `wipe` succeeded, and the encrypted seed stayed at the link's target.

**Cause.** The erasure follows no link, so that it cannot destroy other files. Opening the state does.

**Fix.** `wipe` erases the target if that decodes as an identity file. Otherwise, or if it is absent, it names the target and exits with code 1. The other files are unreadable without the seed.

**Test.** `wipe_erases_or_reports_the_target_of_a_linked_identity`.

**Cost.** Another state directory that links to the same file loses it too.
