# Feeds

## Problem

A recipient who is known only by public key, and was offline for months, must find an envelope. No peer
may learn who it is for, no guard may hide it, and the history grows for years.

## Options

Figures are estimates unless marked measured.

| Option | Why not |
|---|---|
| 16 fixed feed shards, as first planned | At 1,000 releases a day each gains 20 MB a year, and every handoff carries all of it. |
| Archive closed pages as ordinary records | A record needs an owner key and a writer, and a committee has neither. |
| Guards keep the log | A recipient cannot tell that a guard has left something out. |
| Hourly feeds on rotating shards | Six months offline is 70,000 pages of 7 signatures each. |
| **Daily feeds on rotating shards** | Chosen. Six months is 2,900 pages, and one of 65,536 shards gets a feed every 11 years. |

Days are counted in log time. It starts at 0, so a new device knows where to begin; genesis has no signed
Unix time.

Members sign their own lists, not a common page, which would need agreement during a storm. Any 7 lists
include one from an honest holder of each delivered envelope.

A merge takes an entry from a single seal if its proof verifies. Requiring 3 seals instead would need no
proof, but 4 liars could then drop a delivered envelope. An entry in 5 seals needs no verification.

## Open

The cap of 4,096 entries a shard lets a client with many records fill a day's feeds. Overflow lanes that
recipients follow from a full page, or a quota on records, would close that. Neither is built.
