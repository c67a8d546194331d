# Lost shards and reclaimed slots

After 5 of 11 stores were emptied, 99 of 224 shards refused permanently. One shard with about 300 live records refused 2,595 of 3,494 new
ones, because deletions kept their slots. The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who gives up missing members | The groups | A timeout: a long partition would destroy recoverable records |
| Absence in such a shard | Never confirmed again | Confirmed after a period: a lost record would then read as one that never existed |
| When a marker is dropped | At the second handoff, if no late seal is awaited | After a fixed time: a late seal could add the deleted version again |
| Writes from before the deletion | Refused by the generation in their counter | A new header field: it changes stored signatures |
| Creating a record again | `AbsentSince`, which replaces nothing | Replacing the generation's lowest version: that also replaces an older record that still exists |
| Catalog entries | Permanent markers, which new names reuse | Reclaiming them: a scan would end at the gap |

Model reviews and tests found these wrong assumptions:

- That 3 continuous seals confirm an abandoned shard. They tolerate no liar, so it now takes 5.
- That a cached cancellation is final. After a rollback it hid another device's release, so a check-in now reads each indexed record.
- That any recorded loss explains a lower version. It explains only those that were cached before it.
- That sources can be closed at the end of a merge. A deferred certificate then fired past a lost cancellation (`late_certificate_does_not_fire_past_a_cancellation_in_an_abandoned_configuration`).
- That a lost last catalog entry stays detectable. The next claim overwrote it, so a claim now writes a marker first (`new_name_does_not_hide_that_the_last_catalog_entry_is_lost`).
- That the history checker may attribute absence to a crashed deletion. That excused every later loss, so the deletion now needs a version.
- That every rollback shows as an outage of the log. A restore within 5 s does not, so a claim also reads the last entry if its committee has changed.
