# Some tests fail when their peers lack CPU time

The first two had failed now and then, beside a compile or other clusters.

## `real_trace_shows_committees_only_without_padding`

Its control must find the committees in unpadded traffic, from the times of real circuits. The test's command ran 3 times at each of two priorities, side by side, on a 32-core machine with a load of 114 to 313.

| Priority | Median circuit | p99 | Control's accuracy | Result |
|---|---|---|---|---|
| `nice -15` | 455 to 468 ms | 569 to 600 ms | 100% | 3 passes |
| `nice 5` | 705 to 1,121 ms | 1,164 to 2,205 ms | 0 to 16% | 3 failures |

Waiting for the CPU blurs the times, so the control rightly reports that the run proves nothing. Its message blamed only the run's length, and now names this cause too.
The test is unchanged: a simulated clock would remove the real timing that it examines.

## `check_in_costs_the_same_with_more_names`

Its three recorded failures were refusals, at a load of 45 to 90 on 2 cores, and none was in the comparison of bytes.
That points to the same cause, which is the [known overload](overload.md), but no experiment has isolated it.

## `stored_bytes_and_logs_reveal_nothing_and_planted_leaks_are_found`

It fails if a file was last written during the owners' requests. At a load of about 300 on 32 cores, the requests lasted until the authorities wrote `min-time`, which they do every minute regardless of requests. It passed at a high priority.
