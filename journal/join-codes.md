# Join codes, delegates and changing addresses

## Problem

A volunteer needed a fixed address, two file transfers, and a person at the machine with the group's voting key. The target has 400 joins an hour.
Nobody can sign that many credentials by hand, and a voting key on a web server that does it would put a sixth of the network's governance online.

## Who signs

| Option | Assessment |
|---|---|
| A service of the group signs credentials | It must run at a known address, with a key that the directory accepts. That key is still needed, and the service adds only an outage. |
| The code derives the peer's identity key | No state at all, since one code is one identity. But the recruiter, and anyone who later reads the chat, can then act as the peer and ask for its shares. |
| **The code holds a key, which signs the identity key** | Chosen. The announcement shows two signatures and no secret, so an authority that sees it cannot use the code. |

A delegate's key is a row in the directory, and only the checks of codes read it. The row also stores the group's key of that time, so `replace-key` voids every delegate without a rule of its own.
An invitation does not name its signer, because devices store invitations in a released format. An invalid one therefore costs the issuer up to 9 verifications.

## Using a code once

Clients held every certified table when this was decided, so the state was the cost. A client's view now omits the tables of codes. The sizes are computed for 4,000 peers and 400 joins an hour.

| Option | State | Assessment |
|---|---|---|
| A row for each used code, until it expires after 14 days | 134,000 rows | Several times a client's whole view. |
| A bitmap for each batch, until it expires | 20 KB with full batches | The first design, with a separate entry that created the peer's row. It failed on reading the code: the directory forgets a former peer after about 20 hours, and the used bit does not say who used it. A volunteer who was off for a weekend would have needed a new code. |
| **The code's 32-bit ID, while its peer is listed or former** | 48 KB, if all 12,000 joined by code | Chosen. A forgotten peer returns with the same ticket. |

So a code is a licence for one peer at a time, and not a single use. Its holder can get a new identity, and with it new committees, once the last one is forgotten. Each such join counts against the group's rate.
Revoking a peer therefore revokes its code too. Codes cannot expire, because a return and a first use look the same.

A group's key and its delegates have separate allowances of revocations, and separate places in an authority's pool. With shared ones, a thief of a delegate's key could use up the first, or delay the removal of that key through the second.

## Addresses

A peer behind a router whose address changed kept announcing the old one, and its status blamed a firewall.

| Option | Assessment |
|---|---|
| Host names in the directory | Each client would ask a name server for its guard, outside its proxy, and rows would differ between peers. |
| Announce again | A new incarnation hands off every seat. |
| Believe any one peer that reports the source address | One liar could put its own machine in front of a guard, and see its clients' addresses. |
| Ask the authorities every 30 s | 133 requests a second at each of them, if all 4,000 peers detect their addresses. |
| **Ask one random peer, and the authorities only if its answer is unexpected; then `SetAddress`** | Chosen. Each peer answers about one request in 30 s. Five equal answers of 13 include an honest one. |

A peer whose random sample does not answer asks nobody else in that round. Otherwise a partition would send every peer to the authorities at once.
A fixed address is never replaced: a machine with several addresses may send from another one than its group lists as stable. It warns only if the two have once been equal, or it is disconnected.
Three random peers are enough for that warning. The first version asked the authorities, so 4,000 peers behind proxies that had started together would each have opened 13 connections to them in the same second.

In virtual time a guard, a relay and a leaf each had the new address listed within the 60 s that the test allows, and kept its incarnation. In one run on real sockets, behind a masquerading router,
a peer announced the new address less than 14 s after the change, and kept its 186 seats.

## Not done

A peer without a forwarded port still cannot join. The switch from root to the package's user was checked in one run, and has no test, because the tests' user namespace has only one user.
