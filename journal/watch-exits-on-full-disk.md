# `inbox --watch` ended on a full disk

Found by a model tester. If anyone's release fired while the recipient's disk was full, `--watch` exited with code 1, and collected nothing afterwards.

**Cause.** Every new envelope changes the stored feed cursor, and the loop retried only network errors.

**Fix.** It also retries disk errors, from the last stored cursor, unless the state directory no longer exists. Standard output can be a file on the same disk, so reports that cannot be printed wait in a queue.

Reading found a related mistake: a deferred release hid an incomplete scan, and turned exit code 4 into 1. A retryable error now decides the code, and the others are warnings.

**Tests.** `fire_and_collect` starts its watcher on a state that cannot be updated. `incomplete_scan_outranks_a_deferred_release` covers the ranking. The print queue has no test.

**Cost.** While the state's disk is full, nothing is collected, and each scan fetches the same envelopes again.
