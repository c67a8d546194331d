# A shortened release kept an old random extension

Found by a model tester. After check-ins on a 30-day release, `release set --after 20s` gave a deadline up to 10 minutes away.

**Cause.** A check-in is dated up to 10 minutes ahead, and only the highest counts, under any later policy.

**Fix.** If that check-in would extend a new deadline by over 1%, the policy gets an offset that cancels it. Check-ins under that policy are dated ahead by the offset, and the deadline subtracts it. Members refuse other times and report their own plus the offset, so a client that cannot read the policy signs again correctly.

**Rejected designs.** Ignoring check-ins up to the old one would also ignore the new ones of the next 10 minutes. Dating check-ins backwards would let a device with a stale interval make a release fire early.

**Tests.** `shortened_release_drops_the_extension_of_earlier_check_ins` and `encoding_is_canonical_and_unchanged_without_an_offset`.

**Cost.**

- The offset is packed into unused bits of the stored interval, so existing policies keep their bytes. Earlier versions read a policy with an offset as having an interval of over 100 million years: wire version 3 keeps them from connecting.
- If a shortening has an unknown outcome and takes effect later, check-ins from between count as earlier by the offset. It never fires before the deadline that `release set` showed.

The test first used an interval of 20 s, and failed because its set-up can take over 10 s. With 60 s its upper bound is as strict (model-reviewed), but it accepts a deadline 30 s early instead of 10 s.
