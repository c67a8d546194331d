# Guards from one group

**Problem.** A guard and a member together link a user to a record. With a hostile tenth of the peers, a record that is used daily was linked within a month with a computed probability of 85%,
because the owner meets a new guard nearly every day. The list already had two guards of one group, but that was the group of the top-ranked guard, so it changed with each departure.

**Limit.** An owner who never leaves one group is linked only if that group has hostile guards: 1 in 8 owners, if one of 8 equal groups has the hostile peers.

## Options

| The group is | Load | Why not |
|---|---|---|
| Drawn uniformly by the seed | A group with one guard gets as many owners as one with 100 | One guard buys an eighth of all owners |
| Weighted by its quota | Uneven unless the quotas are used equally | A group can have a quota and no guard |
| **Weighted by its guards,** by rendezvous hashing | Equal | Chosen. A change of a weight moves the owners at its margin, but always the same ones |

## Result

`measure_linkage_in_a_month` runs the log's rules on 1,600 peers in 8 groups, for 30 days at 10% churn an hour, which admits 115,200 further peers. Each of 4,000 owners uses one record once a day, and is linked if
that day's guard and one of the record's 9 members are hostile. Every machine is designated and leaves as often as a volunteer. One seed.

| A tenth of the peers are hostile, and are in | Guards from any group (before) | From one group | If every standby also carried a request every day |
|---|---|---|---|
| 1 group | 85.5% | **12.8%** | 25.6% |
| 2 groups | 84.7% | 25.1% | 46.4% |
| All 8 | 84.2% | 84.7% | 99.4% |

The moving weights cost 0.3 points. **The rule does nothing against hostile peers that all groups have admitted alike.** Only designation helps there: a group with enough designated machines has no volunteer as a guard.
It also concentrates the risk. An owner in a hostile group was linked in a month with a probability of 85%, and now is within days.

## Three other ways to another group's guard

- **An old list.** After a day both guards of the stored list have probably left, and the last standby may answer. The client used to keep that connection. It now tries the guards of its own group that the update has brought, for 5 s, which takes two more round trips.
- **Discovery.** If the whole list has left, the client asked random guards. Such a guard carries no circuit, but it sees the time at which the owner connects, and a few of those times also name the record. The stable addresses are now in the seed's order of groups, and the own group's guards precede the others. The measurement does not cover these contacts.
- **Silent guards.** With its two guards listed as silent, an owner went to the second group, although the first had 60 more. The next two of the group now take over.

The last standby stays, because a check-in must not wait for the directory to list a whole group as silent, or to notice guards that forward nothing. A client whose own link fails twice in a row also reaches it, so the last column is the bound.
