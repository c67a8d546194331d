# Three limits of releases that remain

A model's review of the documents found them. No fix was built; these are the reasons.

**An owner can change a fired record while its shard is unconfirmed.** The members that remain may hold no certificate.
They then have the same state as if the release had not fired, in which case the owner must be able to cancel it, and in
an abandoned shard no further seal ever arrives. Refusing the write would fire a release against its owner's request.
Expected failure: `fired_record_in_an_unconfirmed_shard_cannot_be_changed`.

**Equal intervals and `--at` deadlines link records.** Members need both to fire. `--at` must be exact, and the
check-in already uses the whole 1% by which a deadline may be extended. A random 1% would not hide an unusual interval
either. Rounding to common intervals would, but it changes the terms that the owner typed. Expected failure:
`releases_with_one_requested_interval_have_different_policies`.

**One client can fill feeds.** Feed members cannot tell whose envelope they store, so only storage tokens limit a
client. Feeds that never refuse need manifests without a size limit, which is a new stored format. Expected failure:
`envelope_is_delivered_after_other_releases_have_filled_its_feeds`.
