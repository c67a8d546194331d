# Admission follows what the network delivers

## Problem

On 320 peers at a steady peak, with one machine cut off, guards refused 3,932 operations while 53,775 [failed at their committees](relay-core-at-320-peers.md#a-collapse-at-a-steady-peak) after 27 s.
A later run showed how such a collapse starts without a fault: a burst of 1 s raised the link rate from 250 to 400, and 7 of 31 relays then dropped packets for a minute.

Reading the code gave four causes:

1. The budget came from the ceiling, which only late ticks could lower. Every epoch also reset their measurement.
2. The window grew with the median round trip, so queues admitted more cells.
3. An overdue circuit left the window after 2 s, so loss made room.
4. After a stall every guard has a burst at once, so the median over guards does not filter it.

The limit: a refusal takes one round trip to the guard, and a loss cannot be told from a relay's failure in under about 3 s.

## What was built

| Change | Reason for its form |
|---|---|
| Relays vote to lower the ceiling when their core links deliver under 80% of the frames | The receiver's view needs a sixth to a third of the relays to be bad. The sender's view needs half. Leaves' links do not count, since anyone can run leaves. |
| A guard lowers its budget to the delivered cells after 4 s of 40% loss | Its own cover circuits must confirm the loss, or one client could close the guard with invalid circuits. At peak they are only 7 a second, too few to decide alone. |
| The window follows the lowest recent median | Cause 2 |
| Periods under 2 s raise the rate only if they are 3 to 6 times the mean | Cause 4 |
| A guard within its share gets up to two more shares of window | Among 500 guards a share holds 5,500 cells, of which the mean load takes 2,500 and one large write 4,032 (computed) |
| Small circuits ignore large ones beyond the window | Below |
| The debt drains 6 times faster while clients ask for less than the budget | After an overload the debt took 8 s to fall, although nothing was queued |

## Attempts

Virtual time, 16 peers, one run a row. All storage peers lost 60% of their datagrams, at a load of about the first link rate's capacity.

| Rule | Refused, late in the loss | Slowest of those refusals | 5 or 8 s after it: refused; p99 |
|---|---|---|---|
| A circuit is lost once it is overdue; 15 s of loss | 41% | 11.7 s | 35%; 14.6 s |
| Also a burst of 2 s while limited | 74% | 5.2 s | 25%; 9.5 s |
| Also lost after twice the base round trip, and the faster drain; 12 s of loss | 76% | 0.08 s | 0; 2.0 s |

The first rule took 12 s to react. Links repeat lost cells, so the circuits arrived late instead of never, and the overdue timer followed them. The third row's loss was shorter, so that links did not close, and it is not comparable in the last column.
Once links [throttled themselves](links-under-congestion.md), this test no longer resembled congestion: random loss does not end at a lower rate. The test now limits each machine's packets.

| Other attempt | Result |
|---|---|
| The larger window alone | A flood's guard delayed other small reads to p99 3.03 s, from 2.73. They had always waited whenever the window shrank below the open cells. With their own count, 1.20 s. |
| A threshold of 150% for the period of 1 s, instead of a condition on growth | A surge from 1% had p99 3.0 s instead of 1.7. With the condition and a period of 0.5 s, 1.5 s. |

## What real machines refuted

Both were found on the first build, and corrected without a run of their own at that size.

- **The ceiling fell from 250 to 100 in 8 s** on 400 peers with one machine cut off. Queues grew to 8 s, and 62% of reads were refused. Most of those machines' packets were handoffs and unpadded links, which the rate does not govern.
  A relay now votes only while its frames have room, the ceiling falls once in 30 s, and lossy connections count when the guards vote on a lower rate.
- **On 4,000 peers with saturated machines, guards refused every new operation,** while the core's frames were 10% used. Retries have priority, and those of older operations probably took the whole lowered budget. The machines stayed saturated, so
  refusing did not help. Small batches, which are most operations and few of the cells, now keep their limit. The floor had already been raised from 10 to 40% of the share for that reason, which was not enough.

## Each mechanism by itself

Virtual time, 16 peers, one run a cell, with temporary switches.

| Switched off | Load | Without it | With it |
|---|---|---|---|
| Admission | 3 times the capacity | p50 / p99 10.2 / 36.7 s; refusals take up to 40 s. From 5 s after the load: p99 30 s, 12% refused. | 1.2 / 4.1 s; 81 ms. Then 2.7 s, none refused. |
| The guards' votes on the rate | A step to twice the capacity | The test had not ended after 7 minutes on a busy machine, where the others took 5. It gave no figure. | p99 1.5 to 1.7 s |
| The relays' votes on congestion | Each machine limited to 2,300 packets a second | p99 2.22 s | 2.25 s |

Without admission more reads were answered in the end, from a backlog that outlasted the load. **Lowering the ceiling gained no latency** there, because the links already throttle themselves. It only saves packets, and tells handoffs to slow down.
The lowered budget and the larger window were not measured by themselves.

Two later changes of timing broke seeded tests, and showed rules that had passed by chance. One large read stopped the fast drain for up to 2 s, so a guard refused a read over 5 s after an overload.
And after 3 of 13 relays stopped, most circuits failed before their exit, so a read without a quorum got its second report of an unreachable member only after 5.6 s. One report now suffices beside two failed attempts.
