# One grace budget for a release

**Found** by a model tester, who dropped the UDP packets of 6 of 16 storage peers for 16 s in every 120 s. Five of 6 releases were pending 639 s after their deadline. It was a regression from
[the grace period after link outages](link-outage-skipped-grace.md).

## Cause

Each outage renews the 2 minutes, until a member has served for 7 minutes after the deadline. Each member counted its own time in its seat. A seat that alternated between two peers took twice as long, and
3 such seats withheld the quorum. With new peers each time there was no bound. A member also noticed the end of its budget only when its current 2 minutes ended.

## Options

They were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| A limit on the time since the deadline | Needs no state, but a long outage uses it up, and the release then fires before its blocked owner can check in |
| Carry the service time in the manifest | Every signer must compute the same value from the seals, the manifest's format changes, and a paused member learns nothing without a handoff |
| Send the ends of the last 7 served minutes, and take the third latest of each | Members' minutes have different phases, so each merge counts up to a minute twice |
| Adopt the whole history of the third most advanced member | One liar can place itself third, and then chooses the rest of the history |
| **Sample service at multiples of 5 s of network time, and add the samples that 3 members report** | Chosen. A merge is a union, so repeating it changes nothing |

Three liars can use up the budget. They can also block every check-in, so they gain nothing. The samples are the shard's, and each release counts those after its own deadline.

On 19 real processes with the tester's fault, one run on the rings fired the 5 delayed releases of 6 within 394 s of their deadline.

## What nearly went wrong

Members that still have their links count a stated outage of 3 others as service, since the statement can be a minute old. If they reported that time, a cut-off member that restarted would adopt it, become the seventh vote,
and fire the release during the outage. They therefore report only the time in which the directory showed 7 members with links.

The first build visited each delayed release every 5 s. A visit in the last 5 s opened the round early, so its quorum seemed late, and a stalled directory then cost 2 more minutes. Two existing tests failed.

## Heartbeats without entry links

Members measured the guards' silence on their entry links, which a storage peer that relays nothing does not have. A flag in each frame could have passed the heartbeat on. Instead, any circuit that ended at a member became the heartbeat, on the wrong assumption that
only guards open circuits. Their cover reaches each member several times a second. That needs no format, and proves a whole path. It also removed the rule that a member must be an entry relay of 3 guards.

Three faults of that change were found afterwards.

| Fault | How it was found | Fix |
|---|---|---|
| Clients' circuits replace cover, so reads of one record could leave a disjoint committee without any circuit. Its releases would wait without a bound | By reading | Guards keep one shortest circuit a member and second. By calculation that adds 3,500 circuits a second at 4,000 peers and peak load |
| Any relay can open a circuit, so one hostile relay could hide an outage of all guards from every committee | By a model's review | Only cover counts, and the guard signs each circuit's binding and its log time. That costs a signature a cover circuit, and shows its destination which guard sent it |
| Members awaited a heartbeat after the grace period too. Its random delay passed for a late quorum, which cost 2 more minutes while the directory was stalled | One of 7 seeded runs on the relay core failed | Only a heartbeat after the deadline is awaited. An outage of the guards in the last 10 s of a grace period no longer renews it |

## Cost

While a release is over 10 s late, each member sends the others about 500 bytes every 2 to 5 s. A heartbeat counts as 1 s old instead of 0.5 s, so releases fire that much later.
The stored history has a new row, and an upgrade restarts the budget of a release that is being delayed.

## Tests

`release_fires_within_10_minutes_although_3_members_lose_their_links_every_2_minutes` was an expected failure. It and `handoffs_that_alternate_seats_neither_renew_nor_shorten_the_budget` fail without the reports.
`member_that_restarts_in_a_long_link_outage_takes_no_budget_from_the_others` fails if members report every sample.
