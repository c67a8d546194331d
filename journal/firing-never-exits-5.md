# A failed check-in used up a firing's exit code 5

Found by a model tester. An offline check-in exited with code 4, and its repetition with 0, although one release had newly fired.

**Cause.** Every check-in acknowledged the firings that it listed, although code 4 outranks code 5.

**Fix.** Firings are acknowledged as the last step of a check-in, and only if its report has no error.

**Test.** `firing_stays_new_until_a_check_in_without_failures_reports_it`.

**Cost.** One more update of the index file after a firing.
