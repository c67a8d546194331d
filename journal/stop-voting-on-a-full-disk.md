# `peer stop-voting` on a full disk

**Found** by a model tester who read the command.

| Fault | Fix | Test |
|---|---|---|
| A peer that cannot write its status was reported as not running, with the advice to start it. After a restart during a stall, it serves no seat | The command names the disk, as `peer status` does | `stop_voting_names_a_full_disk_if_the_running_peer_has_no_status` |
| If the stop was stored but the report could not be, the peer exited, also at each later start | It logs a warning, and tries again every second | `authority_that_cannot_write_its_report_keeps_running` |

**Cost.** None. The report still needs a few free blocks.
