# The disk limit of the inbox was wrong for small releases

**Found.** By a model tester: with 900 MiB free, `inbox` deferred a directory of 8 bytes. A review found the opposite
too: files of up to 2 MiB had no limit, so a sender could fill the disk with many.

**Cause.** The limit applied by the way in which a release is stored, and every directory is chunked.

**Fix.** Every release has a limit. One of up to 2 MiB must leave 256 MiB or a tenth of the volume, whichever is less. A model tester found that this
deferred everything on a volume that reports no size, so small releases have no limit there.

**Test.** `small_releases_leave_256_mebibytes_or_a_tenth_of_the_volume`.

**Cost.** On a nearly full disk a small release needs `--download ID`.
