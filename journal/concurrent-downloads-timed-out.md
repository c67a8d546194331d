# Concurrent downloads timed out on a slow link

Found by a model tester. At 384 kbit/s, `inbox`, `ls` and `init --recover` failed with several records of 1 MB, and the page's inbox made **Cancel release** fail.

**Cause.** Eight downloads shared one connection, whose replies arrive in order. An operation ends after 20 s without a reply of its own.

**Fix.** A collection, or one of a listing's reads, stops once it finds content over 64 KiB. It then waits for its turn, and starts again on a second connection, so no other operation queues behind it. The number of concurrent downloads starts at 1, grows after each that takes under 5 s, and is otherwise halved.

The first fix kept that connection after a slow download. The next download then waited behind the spare pieces of the previous one, and timed out, so it now gets a new connection.

The second fix counted the time to connect. Through a proxy that takes 4 s, each download was then slow and got a new connection: a model tester measured 137 s for an `ls` that had taken 30 s. That time is now excluded (`slow_connection_attempts_do_not_cause_a_connection_for_each_download`).

Counting the link's progress as the operation's was rejected, since a cancellation would still wait for minutes.

**Test.** `large_records_are_listed_and_collected_over_a_slow_link_and_block_no_cancellation`.

**Cost.** One connection, and for each such record one round trip and about 90 kB. With 16 records of 150 kB and a latency of 0.5 s, a model tester measured 55 s for an `ls` that had taken 30 s.
