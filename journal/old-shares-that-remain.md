# Stopped peers and unconfirmed shards keep old shares

A documented limit, which a developer reviewed. It is still open, and nothing changed, so there is no cost.

| Case | Why no erasure is safe |
|---|---|
| A peer is stopped | Nothing runs that could overwrite its key. A key that exists only in memory would lose every record when all peers stop |
| A shard is unconfirmed | A late seal can show a saved version of which the present members hold staged shares, and no commit. They cannot tell which of their versions that will be, so a timed erasure would lose saved writes |

Keeping only the shares of versions that the manifest does not carry would narrow the second case. It was not attempted. `abandon-shards` ends the wait, and the shares are then erased.
`unconfirmed_shard_erases_its_old_shares_within_10_minutes` is expected to fail.
