# A release was dated before its deadline

**Found** by a model tester. A release that fired during a directory stall had the start of the stall as its date.

**Cause.** The inbox took the current time from the latest epoch, plus the age of its own process's view.

**Fix.** A scan returns a committee's time at its end, and the inbox uses the later of the two. A date that a device has
already stored stays, because the device kept nothing that shows it to be wrong.

**Test.** `release_during_a_directory_stall_is_dated_after_its_deadline`.

**Cost.** None: the scan already had that time.
