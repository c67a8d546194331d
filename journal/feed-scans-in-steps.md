# Feed scans in steps

## Problem

A new device read the feeds from genesis, oldest first, and stored nothing until the end. After a year that is 5,840 feeds, and at 1,000 releases a day up to 470 MB of envelopes.
The release that its user was waiting for came last, and an interruption lost everything.

## Options

| Option | Assessment |
|---|---|
| Start at the day on which the key was created | It needs a certified time at `init`, which does not connect without an invitation. A fast device clock would hide releases for ever. A recovered device and an imported key need the history anyway. |
| Newest first, with a time limit for each call | The next call starts at the newest open feed again. Feeds that never close, such as unconfirmed ones, could use up every call. |
| **Steps of days, newest first, below the last step's oldest day** | Chosen. The cursor's format is unchanged, and the position is only in memory, so a new process retries what failed. |

Each step reads today's feeds again, so a release waits for at most one step of 10 days.

In virtual time, with 12 peers, 80 ms round trips and a log time of 365 days, a new device had a new release after 2.2 s. A second release, made during the scan, took a step of 1.3 s.
A whole scan of 25 days took 4.8 s. These times exclude CPU time, and the guard already had connections to all members.

The feeds of the past year are empty in that test. With 1,000 releases a day the first step also downloads at most 4 days, or 5 MB, and a later one 13 MB (computed). The whole scan still grows with the network's age.

## The path in a storm

These are counted from the code, and not measured at full size.

| Cost | Before | Now |
|---|---|---|
| A guard builds a page: the union of 9 lists, and what each lacks | For each request of each recipient, on the storage thread. With 10,000 releases that is 180,000 insertions into sets | Once for each reply of a member |
| Requests at a root feed's member, from 500 guards | 250 a second, each with a signature | 63: the interval grows with the guards, up to 8 s. An envelope appears up to 6 s later |
| Envelopes that take longer than one interval to arrive | The guard asked all 9 members for all of them again, which made the members later still | It asks 3, of which 2 may be faulty |
| A recipient checks a new envelope for a repeat | Against every open feed, up to 5,840 | Against the 192 of its step |

Each recipient still downloads and tries every envelope, up to 13 MB for that storm, because the guard must not learn which one is its own.

In the second run at 4,000 peers one guard sent 400 Mbit/s and the others 50. The first guess was that all scans used that guard. They do not: each host derives its own users, and a scan uses its user's guards. The cause is not known.
