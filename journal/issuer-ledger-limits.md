# The issuers' ledgers are separate, and only grow

**Found** by model testers. An exhausted invitation works again at a new issuer, and each token adds 2 rows to a ledger. The first is open, and the second [was narrowed later](spread-issuance.md#the-ledger).

**Cause.** An invitation names no issuer, and no ledger is replicated. A spent voucher must be remembered while its key is valid,
and keys do not expire.

| Rejected by reasoning | Why |
|---|---|
| An invitation names its issuer | Existing codes name none. After an issuer's key is lost or stolen, users replace their vouchers by using their invitations again |
| Delete old rows | Their vouchers could be spent again. The ledger also stores no time or order, so that it dates no request |
| A new issuer copies the old ledger | The old issuer is usually replaced because it is dead. Its ledger also counts the vouchers that an omission voids, which users must be able to withdraw again |
| The directory records each withdrawal | Every peer would see which invitation refills, and when |
| Delete the rows of an omitted issuer's vouchers | The groups can list that issuer again, and each of its spent vouchers would then pay twice. Existing rows name no issuer, and a ledger still grows while the list is unchanged |

Replicated ledgers and expiring voucher keys would fix them. Both change the protocol, and neither was tried.

**Tests.** The expected failures `exhausted_invitation_yields_nothing_at_a_new_issuer` and `ledger_forgets_void_vouchers`.

**Later.** The ledgers [are now bounded](voucher-series.md).
