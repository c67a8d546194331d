# Two of the page's downloads with one file name shared a partial file

A model tester's lead, reproduced in virtual time. The second download failed with "another transfer". No content was mixed, because each chunk has its own key.

**Cause.** The partial file's name depended only on the destination before its number. Releases with equal names, or the records `a/b` and `a_b`, have the same.

**Fix.** For a release, or a record whose name is converted, it also depends on the ID of the first chunk.

**Test.** `different_contents_with_one_file_name_download_at_once`.

**Cost.** Such a download that an earlier build began, or whose record is overwritten, starts again and leaves its partial file for 14 days.
