# An issuer that could not sign blocked all new records

**Found** by a model tester, who restarted the first issuer without `issuer.key`. No standby took over, and both statuses were clean.

**Cause.** The files were opened at the first request, a failure was only logged, and reachability alone chose the active issuer.

**Fix.** A listed issuer opens its key and ledger at once, and compares the key with the directory's. It publishes a fault
in both statuses, and with the statement `SetIssuerFailed`, after which the directory skips it. Going silent was rejected,
because the peer's seats and vote still work, and it must learn of the decision that repairs it.

**Test.** `standby_takes_over_from_an_issuer_without_its_key`.

**Cost.** One new statement and one extension table, which earlier builds cannot decode. A log without them is unchanged.

Refills needed [a further fix](first-issuer-never-replaced.md).
