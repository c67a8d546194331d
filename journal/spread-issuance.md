# Token issuance: faster, on several machines, and without the directory

## Problem

One thread of one peer signed every voucher and every token, and synced its ledger once a request: a computed 240 new records a second. The target needs
600, and 2,000 leave headroom. A standby took over only through an epoch, so [a stall stopped all new records](stall-disables-issuer-standby.md).
As a leaf, an issuer also has only 4 links, which receive about 360 cells a second at peak, and an exchange takes one cell.

## Limit

A token takes two private RSA-2048 operations, its voucher's and its own. `openssl speed` gives 0.30 ms for one on this machine, so 2,000 tokens
a second need 1.2 cores. One fsync can cover any number of charges.

## Each change by itself

One AMD EPYC machine with 32 cores and a load of 40 to 140, so wall times are upper bounds. Three runs each.

| Signature | Thread CPU time (ms) |
|---|---|
| `rsa` 0.10, on `crypto-bigint` | 1.70, 1.75, 1.97 |
| **OpenSSL 3.0, as the system's shared library** | 0.30, 0.32, 0.33 |

| `measure_issuer`, with that OpenSSL | Exchanges a second |
|---|---|
| One fsync a request, 1 signing thread | 415, 422, 1,512 |
| **One fsync for 256 requests**, 1 signing thread | 2,246, 2,517, 2,695 |
| The same, **2 threads** | 3,791, 4,231, 4,245 |
| The same, 4 threads | 2,741, 5,003, 6,774 |

The first row follows the disk, which other programs shared. One signing thread reaches 68 to 81% of the limit of 3,300. The example drives the ledger and the
keys as a peer does, but sends no circuit. A network [was measured later](voucher-series.md#through-circuits).

`aws-lc-rs`, which is already linked, has no safe unpadded private operation. The `openssl` crate's AWS-LC backend needs another version of
`aws-lc-sys`, and its C++ part. So the build compiles a vendored OpenSSL, which adds make and Perl to the requirements. Clients still blind with
`blind-rsa-signatures`, and members verify with AWS-LC, so every test crosses three implementations. The private key no longer passes through the `rsa`
crate after its generation.

## Which issuer exchanges a voucher

All rejected by reasoning, by a model.

| Option | Outcome |
|---|---|
| Each issuer signs its own vouchers, from its part of an invitation's quota | No double spending and no failover state, so this was the first guess. But an issuer can refuse every withdrawal except one user's. Nobody notices, because the others serve, and its key then marks that user's records |
| A majority of the issuers records each voucher | Three circuits for each record, and two issuers tolerate no failure |
| A standby signs while it cannot reach the issuer before it | It needs replicated ledgers and a catch-up on return, and still signs twice in a partition |
| The serial fixes the issuer, with no failover | No double spending, but an owner whose last vouchers belong to a stopped issuer cannot save. That is less than the released promise |
| **The serial ranks the issuers, and the first that the directory lists as able to sign exchanges it** | Chosen |

Withdrawals stay with the first issuer, so all vouchers have one key. The serial is random and was blinded, so its issuer says nothing about the user.
In a stall no voucher moves. The client instead spends one that belongs to another issuer, which needs no agreement and lets nothing be spent twice.

With random serials, an owner with 6 vouchers and 2 issuers would lack 2 usable ones in 11% of failures. A wallet therefore draws serials until they alternate
between the issuers, which takes as many hashes a voucher as there are issuers.

**Costs.** The voucher that a silent issuer was offered is lost, because that issuer could link its second use to the first. The client therefore waits 10 s while
epochs arrive, so that the directory usually acts first. When the directory moves a voucher, a modified client can still spend it once more, as before. It can do so once
after the upgrade too, since earlier charges are only in the first issuer's ledger. Only replicated ledgers would close that.

## Two later corrections

**The wait in a stall.** The client first waited for 3 failed circuits and 4 s without an epoch, counted from its request. With some seeds the first save then took 13 s, in virtual time.
It now counts from its latest epoch, and needs 2 failures. With that and a new name's [fewer round trips](save-round-trips.md), seeds 1 to 7 all stay under 10 s. The two were not measured separately.

**Refills.** On 320 peers, `tiwa init --invite` took 18 s for 1,000 tokens, in 18 sequential withdrawals. It now sends 4 at once, one for each link of a leaf. The first version subtracted
a batch twice when the issuer had charged a later one first, and so fetched 344 of 400 tokens. Its unit test exhausted the quota in one round and missed that; the browser test found it.

## The ledger

A spent voucher must be remembered while its key is valid. Rows now name the issuer that signed the voucher, the directory retires an omitted issuer for good, and
ledgers delete the rows of retired ones. Retirement is what [the earlier attempt](issuer-ledger-limits.md) lacked. The groups can so empty every ledger with one decision, but nothing does it by itself.

| Automatic expiry, not built | Why |
|---|---|
| Keys that rotate | The vouchers of an owner who returns after two periods are void. A refund needs the invitation's quota to renew, which turns a quota into a rate |
| An expiry date inside the blinded value | The same loss, and the date shows when the voucher was withdrawn |
