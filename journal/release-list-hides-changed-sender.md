# `release list` accepted terms that it did not print

Found by a model tester. Another device made an anonymous release signed. `release list` printed the same text as before, and ended the warning.

**Cause.** The sender mode and the interval were only in the JSON, but a listing marks all terms as seen.

**Fix.** The text has both.

**Test.** `change_from_two_devices` checks the listing before and after `--signed`.

**Cost.** One more line for each release.
