# One download blocked the inbox

**Found.** By a model's review of `inbox --watch`. It was not reproduced on real processes.

**Cause.** Each scan waited for all its downloads, in order, and a chunked one retries for 10 minutes.

**Fix.** After 30 s without a result the running downloads continue in the background, and the next ones and the next
scans start.

**Test.** `unavailable_releases_block_no_other_and_continue_in_the_background`.

**Cost.** Three unavailable chunked releases made further chunked ones wait, until a [later fix](unavailable-releases-held-export-permits.md).
