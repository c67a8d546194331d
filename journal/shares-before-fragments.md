# A vacant seat is filled before its fragments

**Problem.** Every new member fetched all its fragments before it offered keys or signed. That protects a join, which displaces a complete member. After a departure it only delayed the shares: with 3 vacant seats and slow newcomers the shard had no quorum until they had copied, and new writes reached 8 members meanwhile.

**Rule.** A member waits for a missing fragment only if the activation unseats one of its sources. A source is a holder that is not removed, or that dealt in the proposal. Any other fragment can be fetched as well after the activation.

| Option | Assessment |
|---|---|
| Newcomers never wait | A join would lower a record's live fragments |
| A newcomer does not wait if its index is vacant | A removed member that still deals can hold the fifth fragment, and nobody asks it after the activation. The same holds for a late seal's configuration |
| **Wait only if a source is unseated** | Covers both, and also the members that stay |

**Results,** in the simulator:

| Case | Before | After |
|---|---|---|
| One departure, and a rebuild that takes 200 s | Seated after the coordinator's 120 s timeout at the earliest, by its rules | Seated after 15.4 s, and complete after 210 s |
| Three departures, and very slow newcomers | No quorum for over 5 minutes | Serves all reads |
| An owner and a member withhold fragments during a restart's handoff | Sealed for over 72 s | 0.34 s. During a join it is still 83 s |

It does not shorten the time until 9 members have every fragment, and so does not change the computed losses by churn.

**What failed.** The tests passed, but 9 of 40 further seeds of `slow-repair` did not. Once its seat was filled, a degraded shard had 9 live members, and lost its priority for repair bandwidth. A queue now keeps the lowest live count since it was last idle. That left 4 of 381 seeds. None fails since a proposal makes a queue urgent only if it waits for it, and a tick installs a configuration before it requests fragments.

`owner_and_one_member_do_not_degrade_the_network_status` also seemed fixed, because the repair now fails after the activation and not before it. It waits 150 s instead of 60 s, and still fails as expected.

**Later,** [joins copy before they are seated](copy-then-seat.md), and a silent member counts as a vacancy.
