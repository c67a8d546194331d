# Hedges, retries and deadlines

## Problem

At 4,000 peers and peak load, clients sent 4.1 circuits for each planned one, and kept doing so after the load had fallen to a third. A guard reported
every circuit as overdue after a fixed 1.2 s, which most circuits then exceeded. On 320 peers, reporting 2 s later cut the median read from 6.3 s to 1.8 s.
A read without a quorum took 20 s to be refused, and a paused guard cost its users 4 s.

The limit is 1.0 circuits for each planned one without a failure. A failed relay loses the circuits through it, about 3 in 13 on the smallest core, until its links close after 2 s.

## Options

| Option | Outcome |
|---|---|
| A larger constant | Rejected: right for one round trip only |
| The client labels hedges, and the guard refuses them beyond a tenth | Rejected: the label would also tell a restart, and so a handoff of the user's shard, from a new operation |
| The guard guesses which batches are hedges, and refuses those | Rejected: a wrong guess refuses a needed request |
| **The guard times circuits from its own round trips, and reports later when the budget is used** | Chosen. A wrong guess only delays a hedge. |

Cover circuits supply samples on an idle guard. Large circuits have their own samples, because they wait behind each other.

## Gain by itself

Virtual time, 16 peers on the core at a fixed 60 cells a second, 240 users, reads of 4 to 768 KiB. Admission was on in both rows, at 90% of the share. One run each, of
`three_times_the_capacity_keeps_the_goodput_and_check_ins_and_ends_with_the_load` with a temporary switch.

| Timer | At 70% of capacity: read p99 | At 3 times capacity: goodput | Slowest refusal |
|---|---|---|---|
| Fixed, without a budget | 5.3 s | 539 KiB/s | 13.4 s |
| Measured, with a budget | 2.8 s | 2,004 KiB/s | 81 ms |

The timer and the budget were not separated. At half the capacity there were 1.00 to 1.01 circuits for each planned one.

## Deadlines

One deadline for an operation cannot work: a write of 2 MiB takes minutes on a slow link. The deadline is therefore on each request's retries, counted from its first failure. Time on the
client's link causes no failure, since the guard does the timing.

The first rule for a missing quorum counted two lost attempts in a row as a dead member. **The simulator refuted it:** with 2 members down and 15% of messages lost, a third member
often loses two attempts, and the read was refused although it had a quorum. Only reports that the member itself is unreachable count now. In virtual time a read with 3 dead members is
refused after 4.4 to 4.7 s, and served 1.1 s after they restart. A member that keeps its links and answers nothing still takes 20 s.

## A silent guard

Reports of overdue circuits used to show that a guard was alive. They now come later under load, so the guard sends heartbeats. The timeout counts whole messages, and so must allow for a slow link:
a full reply has about 6 times the bytes of a handshake, so it is 6 times the time that connecting took, and at least 1.5 s.

In virtual time at 30% of capacity, the slowest of 64 reads took 2.2 s around the death of a guard, and 3.2 s around that of one of 13 relays. Links there tick every 100 ms, and the median is 1.1 s.

## Privacy

Heartbeats show that a client has open circuits, which its link showed already. A read that ends sooner sends fewer retries. The adversaries' scores were not measured under overload.
