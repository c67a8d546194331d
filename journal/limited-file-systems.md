# Downloads failed on file systems without links, some characters or directory sync

The first two were found by a model tester, and the third by reading.

| File system | Cause | Fix |
|---|---|---|
| `TIWA_HOME` on exFAT | The staging directory's path was stored as a symbolic link | It is stored in a regular file. Earlier links are still followed |
| The destination on exFAT | An owner's names were always kept, and one `:` failed the download | If a test file shows that the file system refuses such characters, they become `_`, names that differ only in case get a number, and each change is reported |
| No `fsync` for directories | `EINVAL` failed every download | It is ignored for a directory, as is `ENOTSUP` |

**Tests.** `state_directory_gets_only_regular_files`, `wipe_follows_the_symbolic_link_of_an_earlier_release`, `restricted_volume_changes_only_the_names_that_it_cannot_hold` and `only_a_directory_may_lack_fsync`. No test mounts such a file system.

**Cost.** `Vault::save_content` returns the changed names. An earlier build does not erase the plaintext of a download that crashed in this one.
