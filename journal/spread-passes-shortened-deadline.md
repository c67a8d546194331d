# A running spread waited past a shortened deadline

**Found.** By a model's review of the documents. `check-in --spread` kept waiting after another device had shortened the
release, which then fired.

**Cause.** The command read the release index only at its start.

**Fix.** While a check-in is delayed, it reads the index every 5 to 8 s. A shortened entry, or a read that fails or
takes 10 s, ends the delays.

**Test.** `running_spread_does_not_wait_past_a_deadline_that_another_device_shortens`.

**Cost.** The index's committee sees when the last delay ends, to within 8 s. A release that is shortened to under about
15 s can still fire first: `running_spread_precedes_a_deadline_that_another_device_shortens_to_5_s`. No poll can precede every
interval, and a check-in just before the change would not have postponed the new deadline either.
