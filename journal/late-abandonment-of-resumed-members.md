# `network submit` abandoned shards whose members had resumed

**Found** by a model tester, who paused 9 peers while the groups signed `abandon-shards`. The healthy network accepted it, and devices warned of a loss.

**Cause.** `submit` checked only the shards that had been handed off. Paused members resume in the same configuration.

**Fix.** It checks every named shard. `--force` skips the check, for a shard that refuses requests although all its members answer.

**Test.** `guides_work_from_founding_to_departure_under_load` expects the refusal for an unchanged healthy shard. It used to expect success there, and to retry after a refusal.

**Cost.** Every such submission polls all peers. Naming a shard that serves needs `--force`. Members can still resume in the second between the check and the inclusion.
