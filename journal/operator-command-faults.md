# Small faults of the operators' commands

All were **found** by model testers: the first six on real processes, and the others by reading.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Blocked UDP was not named | Only the text status had the hint | It is the JSON `reason`, and is logged after 20 s | None |
| Two copies of a peer superseded each other without end | systemd restarts exit code 1 | Exit code 6 | `peer_with_a_duplicate_identity_exits_with_a_code_that_is_not_restarted` |
| `peer status` failed on a process of the first release | New fields had no defaults | They have | `status_of_a_running_peer_of_the_first_release_is_readable` |
| `group admit /dev/zero` printed 235 MB | The read was bounded, but the parser's error quoted it | A longer file is refused unparsed | `endless_file_gets_a_short_error` |
| The guide's `peer init` was refused | Its bandwidth cap was below the default highest rate | The guide has 300 Mbit/s | `bandwidth_cap_of_the_guide_suffices_at_the_default_link_rates` |
| `replace-key` voided invitations in use | Only the current key was accepted | The guide says so. Accepting charged invitations was [undone](thief-kept-used-invitations.md) | `replacement_of_a_group_key_voids_its_invitations_but_no_voucher` |
| A peer could not restart itself after an upgrade | Linux appends ` (deleted)` to a replaced executable's path | The path is read at the start | None |
| Store damage during a shutdown restarted the peer | The error was returned before the shutdown was considered | It ends the process | None |
| `--group --wait` passed for a group that was removed meanwhile | It has no unreachable peer | It fails | `wait_for_a_removed_group_fails` |
| `peer leave` and `cluster` could signal an unrelated process | The stored process ID is valid only in the peer's PID namespace | The status names that namespace | `process_id_of_another_pid_namespace_is_not_signalled` |
| `peer leave` could wait for ever | It only waited for the exit | It fails on a stall, without a successor, or after 15 minutes without progress, and signals a restarted process again | None |
| `cluster remove` deleted shares that were still needed | It checked only that the peer had left | It also checks that the store is empty | None |

**Cost.** A superseded peer stays stopped until its operator starts it. `peer leave` fails on a departure that makes no progress for 15 minutes, although it may still finish.
It and `cluster` cannot signal a peer in another PID namespace. The status file has one more field.

**A wrong guess.** A UDP receive error was thought to stop quinn's endpoint. Its driver does end on one, but its Tokio socket
(`runtime/tokio.rs` in 0.11.12) discards every error of `recv`, so the driver never sees it.
