# Firing a release

## Problem

A committee must fire at a deadline with no owner, at most once, and never after a saved check-in, with
4 of 9 members lying or rolled back. Sizes below are computed from the encodings unless marked measured.

## Where the envelope is stored

An `age` file for 8 recipients has up to 1,280 bytes. With the owner's list of recipients it is 1,572.

| Option | Result |
|---|---|
| In the signed header, as first planned | A commit grows from 384 to 2,050 bytes, in every reply of every stripe. A 14,988-byte piece and that header exceed one circuit's 16.5 KB. |
| In the erasure-coded content | Members must exchange whole pieces to fire: 72 messages of up to 15 KB for each release. |
| **Replicated, divided over each member's pieces, under the Merkle root** | At most 229 more bytes on the largest pieces. Write-back, repair and scrubbing need no change. |

## Departures from the first design

- **The owner key signs check-ins.** With a separate key, a member that missed the policy could not
  verify one, nor could a merge without finding the right version first.
- **Sync is a broadcast of the intended ballot.** It takes one message delay instead of a query's two.
- **Superseded versions with a policy were at first not kept until a handoff**, since a certified version
  has 7 holders. That was wrong: 4 of them can be liars. See [release checks](release-checks.md).
- **The sender's signature is in the envelope**, and the header names the envelope's hash. The content
  format is unchanged, and a recipient cannot forward a grant.
- **Clients get the time from a committee.** An epoch's signed time proves only that it is at least that
  late, so a guard with old epochs could shorten `--after`. The median of 7 replies tolerates only 3
  liars; the latest of 5 that agree tolerates 4. The wall clock is not even a first guess, because its
  error would link an owner's check-ins.

## Wrong guesses

- The random extension was capped at 1 hour. On a real cluster, a check-in on a 65-day release and then
  `--after 3s` gave a deadline over 3 minutes away, because a check-in names no version. The cap is now
  10 minutes, and the confirmation shows the true deadline.
- A model review of the first version found five faults, all since fixed:
  - "Five seals say delivered" counted seals of different configurations, which one liar can supply.
  - One proof of firing was valid for every feed of every day.
  - The deadline minus the interval was the exact time of `release set`.
  - A member's clock kept its highest reading for ever, so a crystal 300 ppm fast gained 15 s in 21 hours.
  - A certificate in a late seal was always dropped, so a collected release could count as unfired.
    Always accepting it would fire after a saved check-in. It now yields only to later activity.

## Cost

Certificates and feed entries raise the worst-case handoff message from 15 to 64 MiB. That bound assumes
9 full seals with nothing in common; identical evidence is sent once.

Measured without optimization, a release costs 22 ms of CPU and 44 KB on all peers together, so 10,000 in
a minute need under 4 cores. Signatures are therefore verified one by one; only messages and syncs are
batched.

Six planted faults (a check-in after a vote, a certificate of 4, check-ins that no seal carries, a commit
that outranks a certificate, no grace period, stale pages) each fail a test. The fourth did not at first:
members that have fired have dropped the later version anyway, so the test now hands off before they fire.
