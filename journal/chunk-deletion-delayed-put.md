# The deletion of old chunks delayed an unrelated `put` by 10 minutes

Found by a model tester's reading, and reproduced in virtual time.

**Cause.** `put` and `rm` end by deleting unused chunks, which retried through an outage as an upload does.

**Fix.** The deletion ends at its first failure, and the next `put` or `rm` continues it. It takes the chunks in random order, so that an unavailable one does not protect the others.

**Test.** `deletion_of_chunks_does_not_wait_for_the_end_of_an_outage`.

**Cost.** After a brief outage, unused chunks stay until the next `put` or `rm`.
