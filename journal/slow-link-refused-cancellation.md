# A slow link refused the cancellation of a large record's release

Found by a model tester. At 384 kbit/s, `release cancel` and `release set` of a 2 MiB record usually exited with code 4. From a lead of the same tester: `release list` omitted the terms of several large records, and so any warning of their change.

**Cause.** Both download the record and save it again. A read returns while its spare pieces are still queued on the link, and the next operation timed out behind them. An [earlier fix](concurrent-downloads-timed-out.md) covered only listings and collections.

**Fix.** Every read that precedes a write, or that gets a report's terms, downloads content over 64 KiB on a second connection, and then closes it. It has its own queue, so a cancellation waits for no inbox download.

**Tests.** `release_of_a_large_record_is_changed_and_cancelled_over_a_slow_link` and `terms_of_large_records_are_listed_over_a_slow_link`.

**Cost.** For such a record, one connection, one round trip and about 90 kB. On a slow link, a check-in's final report waits for those downloads; its postponements do not.
