# After a rollback, a name's second firing gave exit code 0

Found by a model tester. A rollback undid a firing that a device had reported, and another device's new release of that name fired.

**Cause.** Acknowledgements were stored by record, and reset only by a visit that found the release pending.

**Fix.** The new state file `fired-versions` holds the version of each firing, and another version resets the acknowledgement. Only a version that members reported counts: a cached one can be older, and would repeat the report.

**Test.** `second_firing_of_a_name_is_new_and_reaches_a_recipient_whose_feeds_were_closed`.

**Cost.** One more state file; `firings` keeps its format. An acknowledgement from an earlier build gets its version at the next visit, so a second firing before that visit is still reported with exit code 0.
