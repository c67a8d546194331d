# `put` saved a file that a rename had replaced meanwhile

Found by a model tester. `put` printed `Saved`, and the network had the content from before the edit.

**Cause.** Both passes read the open descriptor, and many editors save by renaming a new file over the path.

**Fix.** At the end of each file, its path must not lead to another inode.

**Test.** `file_that_is_replaced_by_a_rename_between_reads_is_an_error`.

**Cost.** One `stat` for each file. A replacement with equal content fails the upload too.
