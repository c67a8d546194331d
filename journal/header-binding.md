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

The proof of firing signs the configuration and the header's hash too. It does not name the record ID, which a
feed's members must not learn.
