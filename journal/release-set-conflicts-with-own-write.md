# `release set` blamed another device for an interrupted write

**Found.** By a model tester, on real processes. After `put --overwrite` was killed between its commit and its receipts,
`release set` on the same device reported a version of another device.

**Cause.** The plan accepted only content that the cache marks as read or written. A write stores that mark after its
receipts.

**Fix.** The plan also accepts the content of an unresolved write of this device, as `put` and `rm` do.

**Test.** `release_can_be_changed_after_an_interrupted_overwrite_by_the_same_device`.

**Cost.** None.
