# The issuers' ledgers are separate, and only grow

**Found** by model testers. An exhausted invitation works again at a new issuer, and each token adds 2 rows to a ledger. **Both are open.**

**Cause.** An invitation names no issuer, and no ledger is replicated. A spent voucher must be remembered while its key is valid,
and keys do not expire.

| Rejected by reasoning | Why |
|---|---|
| An invitation names its issuer | Existing codes name none. After an issuer's key is lost or stolen, users replace their vouchers by using their invitations again |
| Delete old rows | Their vouchers could be spent again. The ledger also stores no time or order, so that it dates no request |

Replicated ledgers and expiring voucher keys would fix them. Both change the protocol, and neither was tried.

**Tests.** The expected failures `exhausted_invitation_yields_nothing_at_a_new_issuer` and `ledger_forgets_void_vouchers`.
