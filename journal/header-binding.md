# Binding the header, and erasure that no owner can stop

A model review showed three faults: a header with copied commitments received another record's
secret, two headers with one version number both counted as fired, and one unrecoverable version
stopped a shard's erasure. The options below were compared by reasoning; none was benchmarked.

| Question | Chosen | Rejected |
|---|---|---|
| What a dealing names | The header's hash and the current commitments | Refusing copied commitments at members: a faulty member's seal bypasses them |
| What a ballot names | The header's hash | The proposal's hash: an honest retry stages one header on a new polynomial |
| Stored ballots and manifests | An `Option` becomes an enum with a third variant, so old bytes, signatures and hashes hold | A migration: the directory has certified each manifest's hash |
| When a member is complete | It has the carried shares and its repair queue is idle | No gap at all: any owner can cause a gap, and old shares repair none |
| One pending record in an old configuration | Encrypt it under a new key, then erase the old key | Keeping the configuration defeats resharing. Erasing and then rewriting loses a share in a crash |

A second model review, of every signature, hash and tally, found three more faults by reading.

| Fault | Chosen | Rejected |
|---|---|---|
| A member deals versions that only 4 others hold, and sends no fragment. The first fix gave up after 72 s for each fragment, 2 at a time, and every proposal and audit queued them again | A delay budget for each holder, and failed repairs block nothing. With 20 versions of 2 MiB the shard stayed sealed for 92 s | Counting timeouts: one lost reply expires 500 small requests at once. One limit for the whole queue: a repair after 3 wiped disks takes minutes, and must finish. Waiting for all at once: 2 GB of pieces in memory |
| A poll got a fresh proof of firing every day, so one member could fill the feeds with repeats | No proof once a manifest carries the delivery | |
| Audit digests were linear in predictable hashes | A salt for each audit. `binding_tests.rs` tests it, and the Merkle root in `GetFragments` | |

A third review, of those fixes, found that the delay budget was wrong in two ways, and two older faults.

| Fault | Fix |
|---|---|
| A holder earned credit by repeating one fragment, and a coordinator restarted the wait by alternating 2 headers | One credit for each fragment. A second header makes its fragment block nothing |
| Requests named no header. An owner could fill an honest holder's replies with larger fragments of another, so that it seemed to withhold a saved record, which was then lost if it departed | A request names the Merkle root |
| A faulty coordinator left one honest member without shares at each handoff, and with a second liar kept erasure at 6 of 7 reports | After 10 minutes, 5 equal reports. Completeness protects nothing then, since no merge reads a resolved configuration |
| A firing of format 1 matched any header with its version | The next merge binds it to the carried header |

The splicing adversary found two things in its first 4,000 seeds on the fixed code. In 5 seeds a liar withdrew its
report of a firing after the tally, and the recipient then named honest members. In 2 the check of erasure was too
coarse: the old configuration held only the faulty owner's own unconfirmed records, as designed.

The proof of firing signs the configuration and the header's hash too. It does not name the record ID, which a
feed's members must not learn.
