# Three unavailable chunked releases delayed the others by 10 minutes

Found by a model's review of an [earlier fix](unavailable-release-blocks-inbox.md), and reproduced in virtual time.

**Cause.** Three chunked releases download at once, and each kept its permit while it retried.

**Fix.** A download returns its permit when a chunk fails, and takes one again after the next success.

**Test.** `three_unavailable_chunked_releases_delay_no_other`.

**Cost.** Each retrying download has a guard connection beyond those 3. A release still holds its permit until its first failure, about 20 s.
