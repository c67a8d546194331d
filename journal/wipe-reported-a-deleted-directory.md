# `wipe` failed after the user had deleted an `incomplete-*/` directory

Found by a model tester. `wipe` erased everything, named the absent directory and exited with code 1.

**Cause.** An absent directory [may be on an unmounted disk](wipe-missed-unmounted-plaintext.md), and the state had only its path.

**Fix.** The `unfinished-*` file also holds the inode number and the birth time of the parent. A target that is absent from that same directory was deleted or moved by the user. `wipe` erases staging directories first, so that no running download creates the target after that check.

**Test.** `wipe_reports_an_absent_directory_only_if_its_parent_was_replaced`.

**Cost.** The file has a suffix; one without it still loads. `wipe` still reports the path for such a file, if the parent is gone too, or if the file system has no birth times.
