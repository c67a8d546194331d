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
proof, but 4 liars could then drop a delivered envelope.

## Who may add an entry

The proof of firing was checked against all peers, and a merge ignored its day. Five colluders could
therefore fill any feed, and one liar its own. A merge must be deterministic, so it can use neither a clock
nor another shard's present committee.

| Option | Assessment |
|---|---|
| Keep past committees in the directory | 33 handoffs a second at the target, and still no clock. |
| Require the signers to rank high for the shard | With 56 storage peers, any 5 rank in the top third of about 4 of 1,024 shards. |
| **Five feed members sign that they checked both on arrival** | Chosen. The merge knows their configuration. It adds 90 verifications and about 15 KB to a release, and no delay for recipients. |

## Full feeds

| Option | Assessment |
|---|---|
| A quota for each source shard | Clients are anonymous and choose their records' shards. |
| Overflow along all shards | One faulty signer could replay an envelope to thousands of feeds. |
| A new proof of firing for each feed | Five members must agree on when to move. |
| **A tree of fan-out 16, with paths from the envelope's hash** | Chosen. An envelope is valid in at most 16 feeds, and every shard's capacity is usable. |

A first design let each member call itself full at 4,096 entries. Liars could then send a delivery to a
child that no recipient reads, or make recipients read thousands of empty ones. Fullness now depends only on
the manifest, so 5 statements decide it for both.

The protocol test fills one shard of 17, and fails without the overflow or without the incomplete scan. No
run on real processes has filled a feed.
