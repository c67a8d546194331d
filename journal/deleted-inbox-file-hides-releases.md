# Deleting the inbox file during a scan hid earlier releases

Found by a model tester. After the file was deleted while `inbox --watch` was scanning, every later `inbox` reported a complete, empty result.

**Cause.** The scan stored its cursor in the new, empty file, without the envelopes that precede that cursor.

**Fix.** It also stores the envelopes that it loaded with the cursor. A file that already lacks them looks like any other; deleting it again rebuilds it.

**Test.** `inbox_keeps_its_releases_if_its_file_is_deleted_during_a_scan`.

**Cost.** None.
