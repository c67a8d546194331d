# A running process ignored a newly stored proxy

Found by a model tester. After `init --update --proxy`, an unlocked page still opened direct connections.

**Cause.** `Vault::open` read the proxy once, so `inbox --watch` and long transfers were affected too.

**Fix.** A vault reads the stored proxy for each connection. It closes its guard connection instead of starting an operation or a cover read after a change. An explicit `--proxy` still overrides the stored one. Locking the page was rejected, since it covers no other process. So was failing while `settings` is unreadable, since a wipe would then stop a running check-in; the last value applies.

**Test.** `store_proxy_while_a_vault_is_connected`, in `reporter_stores_releases_and_recovers_through_interruptions`.

**Cost.** Each operation decrypts a 64 KiB file. An operation or feed scan that is in flight at the change ends on its old connection, or fails when that closes.
