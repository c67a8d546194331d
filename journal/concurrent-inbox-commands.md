# One of two concurrent inbox commands failed

**Found.** By a model tester, on real processes. The second command exited with code 1 and "Directory not empty".

**Cause.** `inbox` looked for the release's subdirectory only before the download.

**Fix.** If the final rename finds the subdirectory, the release is reported as `present`.

**Test.** `fire_and_collect` in the end-to-end tests of releases runs two commands at once.

**Cost.** None. For a chunked release, the second command still reports that another transfer is running.
