# The page guessed a deadline inside a clock change

A model tester's lead, confirmed by a unit test. Dates before or after a change were right.

**Cause.** `new Date` moves a skipped local time forward, and takes the earlier of a repeated one. The command line refuses both.

**Fix.** The page refuses them too, and names the cause.

**Test.** "a local time is refused only if a clock change skips or repeats it".

**Cost.** The page cannot set a deadline in the repeated hour.
