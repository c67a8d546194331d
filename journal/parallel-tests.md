# The tests run in parallel, each cluster in its own namespaces

## Problem

`.ci/run` took 38 minutes on 32 cores, 20 of them in the end-to-end tests, and 52 to 65 minutes on 2 cores. Those figures are from earlier
runs, which recorded no durations by test. The suites ran in sequence, the cluster tests queued on two mutexes, all churn scenarios were one
test, and the first failure ended the run.

## The limit

A full run of the tests uses about 95 minutes of CPU time (80 user, 14 system), which is 3 minutes on 32 cores. The longest test waits for
real timers for 5 minutes, so that is the limit after the build. The first passing run below is within 1% of it.

## Runs

All ran on one 32-core machine, on which other builds and tests were running. The load is the 1-minute average, and includes the run itself.

| Run | Set-up | Load | Duration | Result |
|---|---|---|---|---|
| 1 | `scripts/test`, built. Network namespaces, and `nice 19` for CPU-bound tests | 11 before, up to 763 | Stopped after 6.5 minutes, at 835 of 843 tests | 13 cluster tests failed |
| 2 | The same, with a priority and a tmpfs for each cluster | Up to 194 | 5 min 2 s | 930 tests and the 7 other checks passed |
| 3 | `.ci/run` in a fresh clone | 122 on average, up to 275 | 13 min 20 s, with 4 min 2 s for the build | 2 failures, explained below |

The tests' summed durations in run 2:

| Suite | Tests | Sum | Longest |
|---|---|---|---|
| `virtual_time` | 138 | 5,362 s | 205 s, `large_records_are_listed_and_collected_over_a_slow_link…` |
| `end_to_end` | 65 | 1,436 s | 299 s, `guides_work_from_founding_to_departure_under_load`; the upgrade test took 168 s |
| `lab` | 79 | 384 s | 119 s, `stored_bytes_and_logs_reveal_nothing…` |
| `churn_scenarios` | 85 | 264 s | 32 s. As one test, they took 112 s in run 1 |
| Browser, promise check, full disk, replay | | | 211, 201, 120 and 115 s |

## Choices

**A network namespace for each test, instead of a loopback address.** The upgrade fixtures' addresses are signed, `tiwa demo` and
`tiwa cluster up` choose 127.0.0.1 themselves, and the stored-state test reads every client connection from `/proc/net/tcp`. An address for
each cluster would have solved none of these, and needed a change to the product. The process namespace also ends the peers of a killed test.
Without namespaces, clusters run one at a time.

**A priority for the session, not only for the process.** The first guess was that `nice 19` on the CPU-bound tests would protect the
clusters. In run 1, 11 tests that started this way failed, most with refused writes. With Linux's autogroup scheduling, the CPU is divided
among sessions first: 222 peers at `nice 0` got 5 cores, while one process of another session got 7.7. Each cluster now has its own session, with
a nice value of -10. Only root can do that. Other users' clusters stay in the tests' session, where `nice 19` does apply.

**A tmpfs for each cluster.** The priority came during run 1, and 2 lab tests that had it still failed: one waited 60 s for the authorities,
and `real_trace_shows_committees_only_without_padding` exited with 1. Tasks were waiting for the disk half of the time
(`/proc/pressure/io`), since some 20 clusters synced to one ext4 file system. With a tmpfs that fell to 0.6%, and both passed. The
disk had other writers in run 1, so this is an inference, and the two changes were not measured separately. The cost is about 400 MB for
each cluster, and that these tests see no real sync latency. No test of a cluster cuts the power, so none depended on what a sync does. The storage
tests and the promise check still use the real disk. After [a review](changed-tests-review.md), so do the two churn tests.

**One test for each seed of a churn scenario**, generated from the enum by `libtest-mimic`. A macro would have needed a second list of the
scenarios. The seeds and assertions are unchanged.

## What run 3 showed

- The full-disk test failed with a refused write. Its user namespace had removed root's right to raise a priority. Root now uses only a
  mount namespace. The test then passed in 30 s at a load of 152, against 120 s in run 2.
- `hello_matches_snapshot` failed rightly: the wire version had just changed.
- Clippy and rustdoc ran at `nice 19`, and took 765 and 607 s. They now have the build's priority, so that they can end with it. That is not measured.
- The Rust tests took 550 s, against 299 s. The CPU-bound tests share one session, which got as few as 3.6 cores beside other sessions'
  compilers. A session for each test would take that time from the clusters too, so they keep one.

## Not done

A profile of 12 virtual-time tests is flat: X25519 has 14%, the allocator 9%, and `memmove` 7%. No cheap change would shorten that suite.

On 2 cores, only a sample ran: 3 cluster tests beside 3 virtual-time tests, which all passed.
