# Intact disks are taken for old copies

Still open. It is a regression from the [detection of restored members](restored-members.md), found by a model tester on real processes.

**How it showed.** Ten storage peers lost only TCP for 320 s, and were then killed and started. Each shard with 7 of them refused all requests, in 2 of 2 runs.
After `abandon-shards` its records were `lost`, although `--accept-unconfirmed` returned the latest content. An outage of 240 s, and the earlier build, were unaffected.

**Cause.** A peer without TCP stores no epoch, but its overlay links keep it active in the log. `has_outdated_disk` takes 5 active minutes after the stored epoch for proof of an old copy.
The wrong guess was that an active peer always receives epochs.

**Why the detection stays.** Without it, restored members confirm stale versions. This fault only refuses, and erases no share.

**Not yet tried.** A running peer that receives no epoch could store how long it has run since the last one, and the comparison could add that time.
