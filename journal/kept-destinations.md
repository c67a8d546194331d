# Downloads into an existing directory or a link

The first two were found by a model tester, and the third by a tester's reading.

| Case | Cause | Fix |
|---|---|---|
| Ctrl-C during `get -o .` left some files, and the repeat was refused | Entries are moved one by one, and the directory had to be empty | A file `incomplete-*.txt`, named after the content, is in the directory meanwhile. It admits a repeat, which skips the entries whose content is equal, and fails on any other |
| `get` into an empty bind mount failed with `EBUSY` | A mount point was recognized by its device number | A rename of `.` to the parent is tried too. It never succeeds, but gives `EXDEV` across mounts |
| `get -o` replaced a dangling symbolic link, so plaintext landed outside an unmounted volume | The link was taken for a new path | It is refused |

**Tests.** `interrupted_move_is_completed_unless_a_moved_file_has_changed` and `directory_is_decrypted_inside_a_destination_that_cannot_be_replaced`. A bind mount needs privileges, and was checked only with the tester's script.

**Cost.** A repeat downloads the content again if its partial file is gone.
