# A rollback across a day boundary hid new releases

Found by a model tester's reading, and reproduced in virtual time with a cursor that has closed two days. A run through a real day of log time was not made.

**Cause.** The cursor only advances. The restored log delivered envelopes to feeds that a recipient had closed, and `inbox` reported a complete scan.

**Fix.** The new state file `inbox-rollbacks` lists the rollbacks that precede each cursor. After any other, the scan starts at genesis. That also corrects a cursor from before this fix.

**Test.** `second_firing_of_a_name_is_new_and_reaches_a_recipient_whose_feeds_were_closed`.

**Cost.** Each recipient reads all feeds once after each rollback.
