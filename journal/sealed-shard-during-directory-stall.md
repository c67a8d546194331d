# A directory stall leaves sealed shards refusing

Found by a model tester on real processes. Shards that were in a handoff when the directory stalled refused all requests until it
continued. Saves and check-ins still wait.

## Cause

A seal is final, and only the directory activates the next configuration. Members stop sealing 8 s after the last epoch, which is too late for these shards.

## Options

All were rejected by reasoning. None was implemented.

| Option | Assessment |
|---|---|
| Serve again after a timeout | A member cannot tell a stall from a partition, behind which the activation was accepted. Reads would be stale, and writes lost |
| Let 3 signers withdraw, so that no activation can form | The 7 signatures exist 0.24 s after the seal, and the directory accepts them once it continues |
| Serve only reads, until a member sees the activation | Seven old and 7 new members share 5 peers if no seat changes, and one fewer for each that does. A stall usually follows failures, so seats do change. Check-ins would still fail |
| Let the new members serve before the activation | Competing coordinators can each have 7 signatures, and the directory picks one. The members would need their own consensus, which clients must verify |

The last is the only complete fix, and is a new protocol.

## Why the old members cannot serve

Take the old members that answer a client during the stall. In a second run they are cut off from a directory that continues, and receive the same messages. The activation exists, so the other side can go on:

- If `k` seats change, a write there needs only `5 - k` of the 7 that answer. If those lie, the read is stale.
- With no changed seat, the other side removes the unreachable members, and hands off again with 5 seals. That needs only 3 of the 7, and the next committee can then save a write.

A rule that answers in the first run answers in the second, so it gives a stale read with under 4 faulty members. Writes and check-ins would be lost outright. Refusing keeps the promises on answers and durability, and costs only availability.

**Later.** Sealed members [now answer reads](sealed-reads.md). The first case above is closed by counting only members that keep their seats. The second needs 3 liars in a handoff with 5 seals, which gives a stale read without any seal too.
