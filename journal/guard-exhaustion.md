# Anonymous clients could exhaust a guard or an entry link

Found by a [model review](directory-review.md). An exhausted guard blocks check-ins, and so fires releases.

## Circuits

**Symptom.** One client sent only the first cell of 800 requests a second. Each circuit stayed open for 10 s, the entry link reached its limit of 2,048, and another client got no reply.

| Option | Result |
|---|---|
| The entry relay refuses a request with fewer cells than it declares | Rejected: an inner layer can declare more, or be invalid, with the same effect |
| A quota for each address at the guard | Rejected: circuits from several entry relays meet on later links, where no guard counts them |
| **A full link drops its oldest circuit, if that is 2 s old** | Chosen. It covers every link and every cause of a missing reply |

A guard's window already limits how many circuits its clients open in 2 s. The age of 2 s keeps a link that is only busy from dropping circuits that would be answered.
More than 1,024 unanswered circuits a second on one link still fill it.

**Cost.** A full link searches its 2,048 circuits for each new one.

**Test.** `incomplete_requests_of_one_client_do_not_fill_an_entry_link`, which was an expected failure.

## Memory

Each of 8,192 clients could leave 16 MiB of replies unread. All clients now share 256 MiB. Beyond that the guard closes the connection with the most unsent bytes, of the address with the most.
A smaller queue for each client was rejected, because a slow link needs room for the replies to its 2,048 circuits. A write timeout was rejected, because new connections can each ask for a snapshot within it.

The count includes the batch that a blocked writer holds, since a snapshot leaves the queue before the socket accepts it.

**Test.** `clients_that_never_read_hold_bounded_memory_and_displace_no_other_source`, on real links. The exhaustion was not shown on a whole peer.

## Connection slots

The review's third finding no longer applies. Handshakes from listed peers' addresses have their own pool, and a full pool displaces the address with the most slots (`one_address_may_fill_the_pool_but_yields_an_equal_share`).

## Snapshots

Each new connection can make a guard encode a snapshot, on the thread that forwards circuits. A budget for all clients was rejected, because a smaller flood would then keep owners from
connecting. Each address now gets 8 MiB of first updates a second, and further ones wait. `guard_limits_the_snapshots_that_it_encodes_for_one_address` failed without that.
The cost is that users who share an address with a flood wait behind it. With 4,000 peers an address gets 3 snapshots a second.

Many addresses still have no limit: `guard_limits_the_snapshots_that_it_encodes_for_many_addresses` is expected to fail. A cache needs the requested epochs rounded to a few, which was not tried. No delay was measured.
