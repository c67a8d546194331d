# `inbox` called a real release invalid

Found by a model tester. While 3 of a fired record's 7 holders were down, `inbox` printed `invalid` and exited with code 0, and `--watch` never tried again.

**Cause.** Members answered `NotReleased` whenever they held no fired version, even if they knew that a version was missing.

**Fix.** They report the record's uncertainty instead. Five equal reports give `OperationError::UnconfirmedRelease`, which is retryable.

**Test.** `lost_fired_record_is_fired_for_its_owner_and_lost_for_its_recipient` covers a permanent loss. A temporary one takes the same branches.

**Cost.** Anyone who knows a record's ID can learn that it is unconfirmed. Members may lack the policy, so they cannot require the collection key. An invalid envelope that names a lost record gives exit code 4 for good.
