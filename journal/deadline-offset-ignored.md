# `--at` ignored a UTC offset

Found by a model tester. On a device in UTC+3, `release set --at 2027-02-08T18-05:00` set a deadline 8 hours early.

**Cause.** The parser looked for an offset only after the first colon, which here was the offset's own. It then parsed a civil time, and jiff discards the offset of one.

**Fix.** jiff's `Pieces` says which parts are present. Calendar annotations, which jiff skips, are refused, and separate words of digits are never joined.

**Test.** `every_part_of_a_time_is_applied_or_the_time_is_refused` tries 1,200 combinations of spellings against independent arithmetic, each also with 5 invalid suffixes.

**Cost.** None. ISO 8601 times without a colon, such as `T1830`, are now accepted.

A model tester found that the first fix accepted `18-00` as 18:00 UTC, although people write local times that way. It is refused again:
`hyphen_between_hour_and_minute_is_not_an_offset`.
