# Storage tokens

## Problem

Anyone could fill a shard's 1,200 records, with writes or with check-ins for absent records. The plan was a
blind signature on each record ID, fetched in advance. But [IDs derive from names](record-naming.md), so
they are not known in advance. The options below were rejected by counterexample, by a model. Only the
last section is measured.

## Paying for an ID

| Option | Outcome |
|---|---|
| Sign the ID on demand, against the invitation | The issuer sees the invitation a round trip before members see the record. The issuer is also a member |
| Random IDs in advance, and a catalog from names to IDs | Brings back the races of record naming |
| Spend an anonymous voucher at the committee | Shards share no state, so one voucher pays once in each of 65,536 |
| Vouchers bound to a shard | The shard is as unknown as the ID |
| Members stage without a token, and only the commit needs one | It hides the round trip, but staging is what fills disks |
| **Anonymous vouchers in advance, exchanged on demand** | Chosen. One more round trip for a new record |

A save never refills the wallet, even when it is empty, because that would be the first option again.
A wallet holds about 1,000 vouchers, not the whole quota, so a lost device loses no more.

Deriving vouchers from the owner's seed would let a blank device recover them. It would also present the
spent ones in a row, and so link the times of all the owner's records. Each device draws its own.

## Members that missed the first write

| Option | Outcome |
|---|---|
| Trust a header that names a replaced version | The owner signs that, so anyone can |
| The token in the signed header | 256 more bytes in each 480-byte commit, so in every read reply and manifest. A stolen issuer key must stay valid, and the key dates the record |
| Members store the token and return it | The same key problem, and handoffs must carry it |
| **5 members sign that they hold the record** | Chosen. Nothing is stored, and the common path is unchanged |

## Replacing the issuer

| Option | Outcome |
|---|---|
| Only a group decision replaces it | No new record for as long as people take to sign |
| The directory elects any peer | Any volunteer could then issue without limit |
| Standbys, and vouchers are void after a switch | Every user shows her invitation at her next save |
| Standbys that accept each other's vouchers, with one key an issuer | Wrong guess: one signature buys one, so a single key seemed enough. But a client can exchange a voucher for a voucher any number of times, and spend the whole chain at the standby |
| **The same with separate voucher and token keys** | Chosen. With n issuers that all become active, a cheater gets at most n² quotas |
| Replicate the ledger | A second consensus, to prevent a bounded over-issue |

A model review found another wrong guess. If a standby also serves withdrawals, the first issuer can go
silent when it sees an invitation, and later recognize that user by the standby's key. Clients therefore
withdraw only from the first issuer.

## Timing side channels

The issuer applies its private key to values that an attacker chooses. Read in the source, not measured:
`blind-rsa-signatures` 0.18 always passes a generator to `rsa_decrypt_and_check`.
That blinds the base, uses constant-time reduction and exponentiation for the secret operands, and checks the
result against a faulty CRT. Its variable-time steps involve only the public exponent and modulus.

The crate compiles only with `rsa` 0.10.0-rc.18, whose README says that it is vulnerable to the Marvin attack
(RUSTSEC-2023-0071). That attack learns the *result* of a private operation, which here the requester has
paid for and receives anyway. The later `rsa` 0.10.0 also blinds the exponents and the primes, so move to it
when the crate does. A stolen key lets its thief issue tokens; it links no user and opens no record.

Members verify with aws-lc, so the tests also check the crate against a second implementation.

## Measurements

One run each of `tiwa-lab run --peers 13 --scale 1 --shards 8 --tick-ms 50 --cells-per-frame 10`: 31 new
records of 4 KiB in 20 s, on the reference network. The build was unoptimized and shared 2 busy cores, so
these show about one more round trip, not production latency.

| Run | Refused | Save p50 (s) | Slowest (s) |
|---|---|---|---|
| `--no-tokens` | 0 | 1.57 | 1.8 |
| With tokens | 0 | 2.79 | 8.2 |
| With tokens; the issuer's group is killed after 3 s | 0 | 2.64 | 11.3 |

The cause of the 8.2 s was not isolated. An exchange has one circuit, so no quorum hides a slow path.
