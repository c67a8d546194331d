# A volunteer's traffic cap

## Problem

A volunteer needs a bound on her bill. The directory sets one link rate for all peers, and a peer that
sends less than that shows an observer which of its cells are real. The options below were rejected by
reasoning, not by a run.

| Rejected | Reason |
|---|---|
| Shape the sockets to a rate | Frames are late or padding is dropped, and the peer is not told to leave |
| A rate cap, with departure when the link rate exceeds it | A load peak, or one attacker's flood, evicts every capped peer at once. That raises the load on the others, and so the rate |
| A rate cap, above which the peer keeps its seats but stops relaying | Requests reach a member over the same ring links, so its seats would be dead |
| Compute the traffic from the link rate | It misses repair, and all of a guard's traffic |
| A calendar month | Billing periods start on any day, and all capped peers would leave in the same week |

## Choice

The cap is a volume over any 31 days, metered on all links. A peer rides out a peak, and leaves in order
when only a reserve remains. It leaves at once only if the *lowest* rate, which the groups set, cannot fit.
A sustained flood can still use up the caps, but over days, and one peer at a time as far as caps differ.

The ledger is charged 250 to 500 MB ahead. A crash therefore never undercounts, and a seized ledger shows
only daily totals.

Reserving the highest rate for an hour, plus twice the store, is a guess. So is the 10% for packet
headers: by arithmetic, full-sized TCP segments and their acknowledgements add about 7%.

Measured once on an idle storage peer of 13, on loopback, for 21 s: the formula gives 10.75 MB/s, the kernel
counted 10.97 MB/s of TCP payload, and the ledger charged 11.9 MB/s. Real packet overhead is not measured.

## A cap on the rate

The second option above failed because load could raise the link rate without bound. Once the groups set a
highest rate, a peer can compare its cap with that, which no client can change. All links then share one
token bucket each way. Frames may overdraw it furthest, so repair and clients get only what frames leave.

A model review showed that a stranger could use up a monthly cap by downloading the directory. Such traffic
now has its own rate, which adds up to 2% of the cap.

## Reachability test

A dial-back to any address that the requester names would let strangers aim peers at third parties. One
to an address in a credentialed join would come after the group's work, too late for `peer init`. So the
request has only a port, and the peer dials the source address of the request's own connection. Its reply
and its timing do not depend on the outcome, which the requester observes on her own socket.
