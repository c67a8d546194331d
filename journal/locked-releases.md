# Locked releases

## Problem

A release exists for the day of its owner's arrest, when the laptop and its passphrase are usually taken too. With them, one command cancelled a release, and another sent it to the captor.
A device must be able to check in, on every day until then, and to do nothing else. No figure was measured for the options; they were compared on paper.

## Options

| Option | Why not |
|---|---|
| Keep the owner key on the device, and let members refuse any write over a locked version | A commit is the owner's own statement that 7 members staged it. A captor signs one without staging, gives it to the 2 members that may lack the lock, and a handoff then prefers the higher commit. Every merge would need new rules |
| Put a check-in key and the final deadline in the policy, as first planned | A check-in names no version, and members verify it in seals and in a release's sync without the policy. A member that missed the write could sign no receipt, and a cancellation would make a stored check-in unverifiable. The signed header would also grow by 40 bytes |
| **A delegation inside each check-in** | Chosen. It is self-contained, the policy and the handoff rules do not change, and the code moves the final deadline without a write. It adds 113 bytes to a check-in |

The final deadline needs no rule of its own: the deadline is the highest check-in plus the interval, and the delegation bounds that check-in. The plan had members refuse a receipt at the final deadline, so that a saved check-in
always postpones. That would also refuse the retries of the last useful one. The client instead says that the deadline is final.

## What it costs

- **The final deadline only moves later.** An earlier delegation cannot be revoked. To shorten it, the owner locks again. A colleague's key is [revoked through the policy](check-in-key.md), which a locked release cannot change.
- **The worst-case handoff message grows** from under 72 to under 76 MiB, which a compile-time check found.
- **A full copy,** with its tokens. Sharing chunks would leave their owner keys on the device.
- The device keeps the read key, for the status and to notice a cancellation. With it a captor gets ciphertext, and the envelope, whose `age` stanzas name no recipient.

## Two attacks that the first design allowed

1. **Keeping the ballots apart.** A vote needs 7 equal ballots, and a ballot names the highest check-in. A captor with one hostile member could feed each member another past check-in, a millisecond later each time, for ever.
   After the final deadline a ballot therefore has the same value for every delegated check-in. Without that rule, a test of the attack kept the release from firing.
2. **An unreadable index.** A check-in replaces an unreadable release index by a scan of the names, and then reports that it is complete. No scan finds a locked release, so a new device would have missed it and said so to nobody.
   The list has a backup on another committee, which that path reads.

## Stored format

A check-in is three fields without a tag, inside records and manifests. A delegated one has a fixed random number in place of the time, and the further fields after it. A high bit was the first idea, but a hostile owner and member
could already have stored such a time. The release index has a second version, which it uses only while it lists a locked release.
