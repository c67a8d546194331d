# One issuer for each voucher, and a bounded ledger

**Problem.** When the directory moved a voucher to another issuer, [that one's ledger had never seen it](spread-issuance.md#which-issuer-exchanges-a-voucher), so a modified client could
spend every old voucher once more. And ledgers only grew: at 600 new records a second, by a computed 5 GB a day in all.

## Double spending

No design lets the vouchers of a dead issuer stay valid elsewhere without a copy of its ledger. All options were weighed by reasoning.

| Option | Outcome |
|---|---|
| Replicate each charge to the next issuer before signing | An issuer must sign alone while its backup is down, so the backup needs a catch-up and a certified "in sync" state. Each change of the list needs a bulk copy, and a second issuer sees each exchange |
| Two of three issuers record each voucher | Two issuers tolerate no failure. If the token is the two signatures, three issuers give 1.5 tokens a voucher |
| Keep the failover for the released format only | A blind signer cannot tell the formats apart, so a modified client would always use that one |
| **The blinded value names the only issuer that exchanges it** | Chosen. It needs no agreement, so a stall changes nothing |

The earlier entry rejected this, because an owner whose last vouchers belong to a stopped issuer cannot save. Two rules narrow that. A wallet spends each issuer's last
voucher last, so only its very last one has no alternative. And once the first issuer has been replaced, whose successor has a fresh ledger, a refill replaces the waiting vouchers.

**Cost.** Vouchers from before the upgrade, or from a list of one issuer, have no standby until a refill. The released build moved them after 7 s. Omitting an issuer voids its share of each wallet.
An invitation still works again at a new first issuer, because that is what refunds rely on.

The wallet's format did not change. Its field for the signer's ID now holds the hash of signer, exchanger and generation, and for equal issuers in generation 0 that hash is defined as the ID.

## The ledger

| Option | Outcome |
|---|---|
| Vouchers expire after a fixed time | Every user of every network loses vouchers, also where the ledger is 1 MB |
| A Bloom filter, or one row a voucher | Smaller, and still unbounded |
| A device renews its vouchers | 1,000 exchanges a device and period, and no help for an absent owner |
| **A generation ends when a ledger has written 50 million rows** | Chosen. A small network never notices |

The directory allows one change in 30 days, so a faulty issuer can neither void fresh vouchers nor give each user a generation of their own. The bound is therefore two generations of 50 million rows, or of 30 days' load if that is more.

## Refills

A refill of 1,000 vouchers, in virtual time, with an issuer whose links carry 60 cells a second each. One run each.

| Concurrent withdrawals | 4 (before) | 9 | **18** |
|---|---|---|---|
| Seconds | 7.6 | 3.4 | 2.0 |

I had assumed that a leaf's 4 links limit a refill to 4 circuits. It was bound by round trips. The client also blinded all vouchers again at each epoch, only to see whether the issuer had changed.

After one of 2 issuers was killed, the slowest of 8 new names took 4.5 to 6.7 s in three runs, against 3.0 s without a failure.

## Through circuits

`measure_tokens` gave 4,830 to 4,960 tokens a second on 64 peers with 16 issuers, in three runs of 28,672 tokens on loopback. I had chosen leaves as issuers, but the 7,700 vouchers a second
were twice what a leaf's links can send. The directory had promoted the issuers to relays, as it does with designated ones; the example now prints their classes. A run with the reference delay and load has not been made.
