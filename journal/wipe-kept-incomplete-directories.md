# `wipe` kept the plaintext of incomplete downloads

Found by a model tester, who killed a download into the working directory. The `incomplete-*/` case was reproduced in virtual time.

**Cause.** An `incomplete-*/` directory left the staging directory, and nothing in the state pointed to it. The same held for the entries that an interrupted download had moved into a mount point.

**Fix.** A state file `unfinished-*` holds each such path. `wipe` erases the directory. For a partly filled destination it names the marker and exits with code 1, since the entries there may be the user's own.

**Tests.** `wipe_erases_the_intact_files_of_an_incomplete_directory` and `wipe_reports_the_marker_of_a_partly_filled_destination`.

**Cost.** The state shows those paths unencrypted. Files to keep must be moved out of `incomplete-*/` before a wipe. A directory from an earlier build is known only once the download is repeated.
