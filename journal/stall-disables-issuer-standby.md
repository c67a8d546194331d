# A stalled directory disables the issuer's standbys

Fixed by [spreading the vouchers over the issuers](spread-issuance.md). Found by a model tester on real processes.

**How it showed.** The first issuer was one of 5 authorities whose loss stalled the directory. A `put` of a new name exited with code 4 after 21 s, in 2 of 2 runs, although both standbys ran. Overwrites worked.

**Cause.** Only the active issuer signs, and only an epoch changes which one that is.

**Why a standby does not simply sign.** Each issuer has its own ledger of spent vouchers. If clients could choose an issuer, every voucher would buy a token from each. A standby could instead sign while it has no new epoch and cannot reach the issuers before it.

**Test.** `standby_replaces_a_dead_issuer_while_the_directory_is_stalled` was an expected failure, and now passes.
