# A read that delivered nothing counted as a read

Found by a model tester. After `get NAME > FILE` on a full disk, or the page's **View** of a file that is not UTF-8, `put --overwrite` replaced another device's content without a conflict.

**Cause.** `send_content` marked the version as seen once its bytes were in a channel. `get --json` and a closed pipe had the same order.

**Fix.** `send_content` and `fetch_content` mark nothing. The command line calls `mark_seen` after it has flushed the content or the JSON report, and the page after its UTF-8 check. `get`, `read_content` and `save_content` deliver the content themselves, and still mark it.

**Test.** `unseen_edit_is_a_conflict_until_it_is_read` writes to `/dev/full` and to a closed socket, with and without `--json`. **View** has no automated test.

**Cost.** A library caller of `send_content` must call `mark_seen` before an overwrite.
