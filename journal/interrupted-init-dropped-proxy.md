# An interrupted `init --proxy` left a device that connected directly

Found by a model tester, with a kill and with a full disk. The repeated `init` said "already initialized", and `ls` then used no proxy.

**Cause.** `identity` completed a state with default settings, and the proxy followed in a second write. The page's set-up had the same order.

**Fix.** `Vault::create_with_proxy` puts the proxy in the first `settings` file, which precedes `identity`.

**Test.** `killed_init_has_stored_its_proxy`.

**Cost.** None. An affected device has no trace of the intended proxy, so its owner must run `init --update --proxy`.
