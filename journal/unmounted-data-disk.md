# An unmounted disk silently got a new store

**Found** by a model tester, who started a peer on an empty mount point.

**Cause.** Nothing outside `data_dir` showed that a store had existed.

**Fix.** `peer.mount` records the store's mount point. If the store is missing and the mount point differs, the peer refuses to
start. On the same file system the disk was replaced or emptied, so the peer logs that and starts.

**Tests.** `peer_reports_that_its_data_directory_has_become_empty` and `missing_store_is_refused_only_on_another_file_system`.

**Cost.** One more file. The first start of this build has none, and so cannot tell.
