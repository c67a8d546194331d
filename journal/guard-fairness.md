# Sharing a guard

## Problem

Limits applied to each connection, and connections are free. One address could take all 8,192 slots,
which handshakes of peers shared, and each connection could offer 1,000 circuits a second. Relays cannot
tell clients apart, so their queues then refused everyone alike.

## Options

Rejected by reasoning, not by a run.

| Option | Outcome |
|---|---|
| A fixed number of connections or circuits an address | A Tor exit or a NAT has many honest users, who would be refused while the guard is idle |
| A token or a proof of work for each connection | Reads and check-ins must work on a blank, slow device |
| Refuse circuits above a fair share | An honest upload is above its share too, and refusals end its operation |
| A strict window with a fair queue | Circuits that get no reply hold the window for 1.5 s, and a newcomer waits for them |
| Relays send congestion signals to guards | They would say which links, and so which members, a client uses |
| **A window that a client below its share may exceed** | Chosen |

The window is what the entry relays' links carry in half a second. A circuit leaves it after 2 s, or a paused
relay would fill it for 10 s. That used to happen once it was overdue, and lowering that time to 1 s let the flood below get a request refused. Connection slots work alike: an address may take every free one, and loses
its newest when another address has fewer.

## Measurements

In the overlay's test network (16 peers, 50 ms ticks), 8 connections offer 3 times what the links carry.
Another client's 9 full-sized requests are all answered within 32 ticks, whether or not it shares their
address. The first version of that test expected no overdue request, and failed: the flood's window still
queues at the relays. The same flood was not run without the window.

On 16 real peers with 2 cells every 50 ms, 4 connections kept 128 reads of 64 KiB open through one guard
(`cargo test --workspace --test end_to_end -- --ignored --nocapture flood_neither`; dev profile, 2 loaded cores).
Another client of that guard and address was refused nothing, in 6 saves and reads of 4 KiB for each row:

| Guard | Flood (Mbit/s) | Save (s) | Read (s) |
|---|---|---|---|
| No cap | 6.1 to 6.6 | 0.9 to 1.4 | 0.45 to 0.55 |
| Lowest permitted cap, 11 Mbit/s | 5.2 to 5.7 | 1.3 to 4.2 | 0.7 to 1.9 |

That build had an [adaptive window](overload.md), since reverted. Without it, on 32 cores, nothing was refused either: reads took 0.4 to 0.6 s, and 0.9 to 2.8 s at the cap.

The first version of this test was wrong twice. Its honest client shared a thread with the flood, and its reads
of up to 17.5 s were blamed on the guard. And the flood stayed below the cap anyway, so that check could not
fail. The test now also sends invalid messages, which a guard read at 52 Mbit/s without the cap and 5.8 with it.

A guard cannot see destinations, so a flood on one member's links is not limited fairly.
