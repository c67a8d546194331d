# Release index

## Problem

A check-in read every record, because any of them might have a release from another device. With one
release and 199 names it took 24 s, or 46 s from a blank device. Any unavailable record failed it, a cut
link listed 38 records without a release as `NOT SAVED`, and each failed read stored an exact time on
its record. It printed nothing until the end, and did not retry. The options below were compared by a
model's reasoning; only the chosen ones were built.

## Where the list lives

| Option | Outcome |
|---|---|
| The device's cache only | Rejected: it misses another device's release, which then fires. |
| A flag in each catalog entry | Rejected: a blank device still reads one entry for each name. |
| A second gapless sequence, like the catalog | Rejected: one token for each release, and cancelled entries cost a read for ever. |
| One record, with conditional writes | Chosen. One read and one token. It holds 4,096 names of 255 bytes. |

The index has no local copy. Every release that a device has found is in its cache anyway.

## Removing an entry

| Option | Outcome |
|---|---|
| After a cancellation, remove the name | Wrong: a slow removal deletes the entry of a release that another device has set since. |
| Remove it when a check-in reads no release | Wrong: the release may be in flight, and a version that was read can still be replaced. |
| Store the version that the release replaces; remove only below a saved version without a release | Chosen. The cost is that an interrupted `release set` leaves an entry until a cancellation. |

A change or an overwrite of an existing release does not write the index. Otherwise an outage of the index
would keep an owner from removing a recipient. The price is one race, for releases that predate the index:
a scan reads an unsaved cancellation, which a concurrent overwrite then replaces. The overwriting device adds
the entry at its next check-in.

## Building it

| Question | Choice | Rejected |
|---|---|---|
| When | After the first `release set` has set its release, or in a check-in or listing | Before it, which delays a release by a whole scan. At the first `put`, which costs every owner a token |
| No token | The check-in scans and warns. The first `release set` fails | Setting without an entry while the index is absent: another device's scan may complete it meanwhile |
| Unconfirmed index | A random generation, so a rebuild takes two scans | One scan: an entry that was saved during it can be in the lost version |
| Unavailable index | Scan after two consecutive failures of its committee | Never, which lets one committee hide every release from a blank device. At once, which makes each cut link relate all records |
| Unreadable record in a scan | The report is incomplete, with no row for it and no check-in on it | Calling the check-in complete, which could be false |

## The local cache

A check-in still decrypted the whole cache at least 5 times, and once more for each further release. At 5,000 names
that file has 16.8 MB.

| Option | Outcome |
|---|---|
| Load it once | Rejected: still linear in the names. |
| A second file with the releases | Rejected: a second sync for each write, and a crash between the two hides a release. |
| A separately encrypted copy of the releases at the start of the same file | Chosen. One atomic write, 64 KiB larger. A record outside the copy falls back to the whole file. |

`docs/performance.md` has the result. The old code was not timed at that size, so the gain is not measured. Saving
5,000 real names was not attempted: 100 took 142 s, because one device appends to its catalog serially.

## Wrong guesses

- `PROTOCOL_VERSION` was assumed to exclude older clients. It covers only peers' statements in the
  directory. The hello's `WIRE_VERSION` covers clients.
- Checking the deadline again after saving the entry looked safer, but a short interval could then fail on
  a slow link. It is checked again only if the entry took over 20 s.

## Numbers

Bytes that a blank device sends in `check-in --ephemeral` with one release, on 16 local peers, from one run of
`check_in_costs_the_same_with_more_names`. The figures with an index are each the lower of two check-ins.

| Names | Index | Bytes sent |
|---|---|---|
| 1 | Incomplete: the check-in scans, and saves it | 145,501 |
| 1 | Complete | 57,066 |
| 7 | Complete | 57,066 |

With other clusters on the same 2 cores (load 45 to 90),
the test failed three times because committees refused requests, twice in `plan_release`, which does not use the
index. The cause was not established.
