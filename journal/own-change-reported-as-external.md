# A device's own change was reported as another device's

Found by a model tester on real processes, in the fix that reports other devices' changes. A `release set` or `release cancel`
during the same device's `check-in --spread` gave a warning that another device had changed or cancelled the release.

The check-in compared what it had read earlier with the terms that the device had saved since. A report now keeps each visited
version, and ignores a record of which the device has saved a later one. The next check-in reads that record again.

`own_change_after_the_visit_of_a_check_in_is_not_external` covers the change. The cost is one read of the local release summary in each check-in.
