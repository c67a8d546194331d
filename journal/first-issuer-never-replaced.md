# Refills waited for a dead first issuer

**Found** by a model tester. A standby exchanged vouchers, but new users and refills failed until the groups decided `set-issuers`.

**Cause.** Clients withdraw only from the first issuer, because vouchers from a short failover would mark their few holders.

**Fix.** A standby that has been the active issuer for 30 s states `PromoteIssuer`, and the log moves it to the front of the list. It stays there,
so all later vouchers have its key, as after `set-issuers`. The log accepts the statement only from the active standby.

| Rejected | Why |
|---|---|
| Withdraw from any active issuer | Each restart of the first issuer would mark some users for good |
| A rule that needs no statement | A block that is undecided during an upgrade could derive another epoch |
| One voucher key for all issuers | Existing issuers have different keys, and omitting a stolen one would void all vouchers |

**Test.** `standby_replaces_a_dead_first_issuer_and_stays_first`.

**Cost.** One statement that earlier builds cannot decode. Refills still fail for about 37 s. What follows `set-issuers` now also follows an outage,
which an attacker can cause: the first users who refill are few among the holders of the new key's vouchers, and the new ledger accepts exhausted invitations again.
