# Founding and revocation

## Problem

One process generated every group's key, so whoever ran it could admit any number of peers. A group also
had no way to remove a peer that it had admitted. The options below were rejected by counterexample, not
by a run.

## Founding

| Rejected | Counterexample | Chosen |
|---|---|---|
| The coordinator draws placement seeds and roles | It gives its allies 4 seats in the shards that it prefers, or all the guards | Both are a function of the sorted profiles, which every signer recomputes |
| Groups sign their profiles, and the coordinator combines them | It adds groups of its own, or shows each group another list | Every group signs the whole genesis, and compares its hash with the others |
| A commit-and-reveal round for the seeds | A third exchange of files, against a bias that a group can already get by rejoining | None. The last group to export can try many keys |
| Any groups that can seat a committee | With 1, 1, 1, 2, 2 and 9 peers, one group has 6 of 13 authorities, and its restart stops the log | The draft is refused if a group would have over 3 |
| A proposal carries its own description | "Add a group" with an existing group's ID takes over that group | The signer describes the change from the verified directory |

The fourth was a wrong guess: the first version accepted such a draft, and the upgrade guide's claim of
at most 4 authorities a group exposed it.

## Revocation

| Rejected | Counterexample |
|---|---|
| Remove the peer at once | A group that revokes all its peers leaves many shards with 7 shares, for no gain: the peers keep what they already hold |
| A flag in the peer's row | The directory keeps 8,192 former peers, which is 20 hours at the target's churn. The credential then works again. An unused credential has no row |
| Credentials that expire | Every volunteer needs a renewal, and a group that is cut off loses all its peers |
| A list in the parameters row | Every change of the link rate would resend the list to every client |

The choice is an append-only table of about 34 bytes a row, with 4,096 rows a group. A revoked peer that
was removed while it held seats may return, but only to hand them off, since its shares may be needed.

Reading this path showed a bug: only the process that had asked to leave knew of the departure, so a peer
that restarted while leaving would have rejoined after its removal. A draining row now counts as leaving.

## Upgrade

Measured once with 13 processes, 16 shards and a development build, on 2 cores that ran other builds:
restarting each of 6 groups in turn took 7.2 to 10.0 s a group, from SIGTERM until `network status --wait`
returned. One client wrote and read throughout, and no operation failed. Both sides ran the same build.

The test restarts 3 of the 6 groups. It passed 3 times at load averages of 7 to 19, and failed twice at 20
to 29, with links of 43 Mbit/s. In one failure a write timed out with an unknown outcome, while seal to
activation took up to 12 s. The other was also a client operation, but its message was not kept. CPU
starvation is the probable cause, and was not proved.
