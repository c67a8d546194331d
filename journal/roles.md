# Who becomes an authority or a guard

Both roles went by seniority, so volunteers who never leave collected them. With 800 peers and 10% churn an
hour, the 10% that joined last and stayed held 24.5% of the guards on average over 36 hours, and an
authority seat. With designation and hash ranks they hold 3.9% and none (`long_churn.rs`).
The rejected options below were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| New certified state | Extension tables, absent from the hash while empty | A field in `PeerInfo`: it changes every old table hash and the genesis hash |
| Start of the new rules | The first entry that the old build cannot decode | At process start: a block that was decided before the upgrade would derive another epoch, which is a fork. At the first statement with protocol version 2: the old build accepts those too. By group decision: the fault would stay by default |
| Sitting volunteer authorities | Replaced one an epoch, by machines that have made a statement since the switch | Any listed founder: it may still be down, which would lose the quorum. Designating them: it keeps a capture |
| Displaced guard | Becomes a storage peer | Never demoted: the stable peers accumulate again. An idle third role: unused capacity |
| Designated guards | First choice, up to an even share a group | No cap: one group takes the role by designating all its peers |
| Guard count | Hysteresis of 7 peers and 1/128 | None: at 64 peers, each departure and join would demote and promote |
| Undesignation | A permanent, numbered record by key | A flag in the peer's row: the old credential would restore it once the row is evicted |

The rate limit is weak by construction. Room for 10% churn an hour is room for as many seed draws: three
groups with quotas of 500 make 3,500 in about 17 hours (calculated). The next epoch's time gives a seed few
unpredictable bits, and its proposer can bias it. Removing that needs a randomness beacon.
The expected failure `three_groups_cannot_take_a_chosen_shard` shows the draws on 48 peers.
