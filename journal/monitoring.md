# What a network tells its operators

## Problem

`network status` said `healthy` while 4 of 6 saves failed, and it said `degraded` whenever a peer had just stopped. At 4,000 peers and 10% churn an hour a peer stops every 9 s, so that state is permanent.
Nothing showed that the shards, the disks or the links were filling up.

## Where the values come from

| Option | Assessment |
|---|---|
| Each group scrapes its own peers | Volunteers' machines hold the records, and nobody can scrape those. |
| Peers state their values in the directory | 4,000 more statements an hour, which every client downloads. |
| **A monitor asks every peer, on the link that `network status` already uses** | Chosen. It costs a peer one handshake a minute for each monitor. Anyone can ask, so every value is public. |

| Value | First idea | Why not | Chosen |
|---|---|---|---|
| Late releases | Scan the store every minute | 51,000 states a minute at each peer | Scan only the shards that have a due release in memory or do not serve, at most 16 |
| | Count them | A count follows single releases | A list of shards, which counts once 5 members agree |
| Load | Guards report their admitted cells | That is the activity that we hide | The link rate over its ceiling, which is public already |
| Fill level | The fullest shard | One client can fill a shard, and a watched shard shows a large upload | The median of hourly means, in steps of 5% |
| Backlog | The number of degraded shards | It is never 0 | The age of the oldest repair |

The first version took a shard as suspect only while a release had a round or a delivery. The test with 3 of 9 members stopped then saw no late release: during an outage a release waits for its grace period, and has no round.

## Tests

An hour of virtual time costs over 5 minutes of CPU time. So the tests poll real peers through two departures and joins, pad the series with healthy polls to 11% churn an hour, and give them to `promtool`.
For a large network they hold the poll just after a departure for an hour. One scenario causes real faults. The other rules are tested by changing one exported value, which checks the rule and not the peers.
