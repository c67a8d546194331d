# A suspended release was reported as saved

Found by a model tester. After `abandon-shards`, `get` reported a record as lost, but `check-in` printed `saved` and exited with code 0.

**Cause.** Members withheld receipts only if their whole shard was unconfirmed, and the client discarded the error of its read.

**Fix.** Members store the check-in of any lost record without a receipt. The client keeps the error if it knew a release, which also covers a rollback that only this device can see. A temporarily unconfirmed record in a confirmed shard still gets receipts, since its release resumes with that check-in.

**Test.** `check_in_fails_for_a_lost_record_in_a_confirmed_shard`.

**Cost.** `check-in` exits with code 4 until the owner renews, cancels or removes that release.
