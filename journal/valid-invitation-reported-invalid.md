# `tokens add` called a valid invitation invalid

Found by a model tester, after a group had replaced its key.

**Cause.** A refill takes the oldest invitation first, and ended at its refusal.

**Fix.** It continues with the next one, and reports a refusal only if no later invitation is valid.

**Test.** `refill_continues_after_a_refused_invitation`.

**Cost.** None.
