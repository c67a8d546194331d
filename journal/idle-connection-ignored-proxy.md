# An open connection and the page ignored a proxy

Found by a model tester. A running chunked `put` kept a direct connection for 70 s after `init --update --proxy`. By reading, an unlock of the page with a proxy also discarded `tiwa ui --proxy`, so a later `init --update --proxy none` made it connect directly.

**Cause.** A session compared its proxy with the stored one only before an operation, and the main connection is idle during a transfer. The page followed the stored proxy whenever its form had one.

**Fix.** A session also compares them every second, and closes its connection at once. The page keeps `--proxy`, and refuses a different one in its form: using either would bypass the other.

**Tests.** `idle_direct_connection_closes_once_a_proxy_is_stored` and `proxy_argument_outlasts_an_unlock_and_a_stored_proxy`.

**Cost.** Each open connection decrypts a 64 KiB file once a second.
