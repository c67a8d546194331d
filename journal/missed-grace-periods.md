# Outages without a grace period, and restarts without a limit

**Found** by model testers. A release fired at once after 4 peers had restarted 2 s apart, and after all guards were paused
from 9 s before its deadline. By reading, repeated joint restarts delayed a release for ever.

| Cause | Fix |
|---|---|
| Only a member whose first directory lacked a quorum knew of a joint restart | Every member finds it in the directory: 3 members' announcements within 10 s |
| Members learned of lost guards from the directory, 8 s or more later, and had voted by then | A member syncs only after a guard's heartbeat that follows the deadline, and measures the silence itself |
| Downtime counted from its detection | It starts at 8 s |
| The service time that limits the delay was only in memory | A member stores it every 2 s during a grace period |

| Rejected by reasoning | Why |
|---|---|
| Count the seats with a newer incarnation | A handoff between the announcements hides the first ones |
| Delay every release by the detection time | Detection has no upper bound when the guards are also authorities |
| Limit the delay by log time, which needs no row | Log time also passes while one committee is down |

**Tests.** `joint_restart_with_separate_announcements_gives_a_grace_period`,
`repeated_joint_restarts_delay_a_release_by_under_ten_minutes`,
`grace_period_covers_an_outage_of_all_guards_from_its_start`, and the unit tests of `release/grace.rs`.

**Cost.** A release waits for one heartbeat, which guards send every 250 ms. A gap of 10 s between epochs, instead of 18 s,
delays releases by 2 minutes. A grace period costs each peer one sync in 2 s. The new row changes no existing format.
