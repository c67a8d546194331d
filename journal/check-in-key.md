# Check-in keys and postponements

## Problem

A colleague could check in only with the recovery phrase, which reads and deletes everything. The delegations of [locked releases](locked-releases.md) cannot be revoked, and one of them has 200 bytes for each release.
The key must be short, cover later releases, and stop working even for a client that has saved everything it once saw.

## A short key

The words open a record with the delegations. That list has no read key: a colleague is often a recipient too, and 5 shares with a recipient's `age` key open the content before the deadline.
So the holder cannot read a deadline, and reports the earliest possible one. BIP-39's 4-bit checksum passes one wrong word in 16, so 16 of the 128 bits extend it; that also tells a key from a release code without a request.

## Revocation

The options were compared on paper.

| Option | Why not |
|---|---|
| Delete the list | A modified client keeps its delegations |
| Delegations that expire, which the owner renews | The key is for the time when the owner cannot renew, so it would have to last months after its revocation |
| Order check-ins by a generation, then by time | It breaks P4. A revocation that reached only a faulty member can be shown months later, and then outranks every check-in since |
| Keep two check-ins for each record, or a revocation counter | New evidence in seals and manifests, and new merge rules. The worst-case handoff message is already 76 MiB |
| **Raise the policy's offset** | Chosen. A policy already dates its check-ins ahead by an offset, and a delegation has a latest time. An offset beyond that time voids it, atomically with a write, and members need no new rule |

The offset had 22 bits of milliseconds. A second packed form counts units of 70 minutes, in bits that no stored policy uses, so the header does not grow. The same form lets `release set` end a postponement of weeks.

The first version of the revocation read the deadline and then wrote. A check-in on another device between the two was lost, so it now queries again. The deadline model and its review found three more faults:

- An absurd time can hide that check-in from the second query. The first fix repeated any time up to 10 years, and was worse: a revoked key signs its latest time, honest members store that, and the owner then postponed
  the release by 10 years. A review found it, and the model lacked the property. The second query now repeats at most a check-in of the present time.
- A third device's check-in under the new policy hides it too. That loses nothing unless it was a postponement, so a postponement now reads the index again and repeats itself.
- A laptop that sleeps between the query and the write would save a deadline that has passed. It signs no commit after half an interval.

## Postponement

Rewriting each policy moves up to 2 MiB a release, and cannot work for a locked one. A check-in that is dated ahead takes the same requests as any other. The request already stated its random extension, so only that limit changed.
Members refuse a lead from a revocable key, since a revocation keeps the deadline.

## What it costs

- With a key, `release set` takes 4 more round trips and a check-in one more read. An owner without one pays nothing.
- A locked release has no policy to rewrite, so a revoked key can postpone it until its final deadline.
- A captor's single check-in can now move a locked release to its final deadline. Before, that took one for each interval, or a faulty member.
- A revocation whose write has an unknown outcome voids the check-ins before it if it surfaces later. Each check-in therefore completes an unfinished one.

## Measured

One run of each command, with a test build on 16 local peers and records of 3 kB. The machine was overloaded, with about 1 s for a round trip, so these are only indications.

| Command | 1 release (s) | 500 releases (s) |
|---|---|---|
| `check-in` | 1.5 | 61 |
| `check-in --until` | 2.3 | 62 |
| `release key` | 4.8 | 5.3 |
| `check-in --key` | 0.9 | 16 |
| `release set`, with a key | 5.3 | 5.9 |
| `release key --revoke` | 8.0 | 193 |
| `phrase replace` | 15 | 101 |
| `passphrase`; `reminders on --no-service` | 1.0; 0.4 | 0.7; 0.3 |

The worst is the revocation: a check-in, and then 4 round trips for each release, at first 16 at a time whatever their size. With up to 48 small ones, and fewer large ones, it took 139 s, on a less loaded machine. Eight concurrent `release set` commands set only 0.6 releases a second, because they conflict on the index.
