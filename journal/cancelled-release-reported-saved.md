# A cancelled release was reported as saved

Found by a model tester. After one `release set` had failed with a conflict, every check-in printed `saved` for that record, even after another device had cancelled its release.

**Cause.** The intent that protects an interrupted `release set` ended only with this device's next saved write. It also suppressed the warning.

**Fix.** A definite failure removes the intent. So does a confirmed version without a release that has replaced the write's base. The base of a change has a release, and that of a new release is in the release index, so stored intents heal without a new format. A device also warns about a release that it knows only from its check-ins.

**Tests.** `cancellation_is_reported_after_a_failed_change` and `reports_match_the_model_after_seeded_commands`.

**Cost.** If an interrupted `release set` raced another device's write that was never saved either, it can still appear after the intent is gone. The release index keeps its entry, so the next check-in finds it.
