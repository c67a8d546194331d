# The page did not use an imported network file

Found by a model tester. After all peers had moved, the page accepted the current `network.toml`, but its check-ins failed until it was locked and unlocked.

**Cause.** `Vault::update_bootstrap_peers` only stored the list, and an open vault kept the one from its start.

**Fix.** All views of one vault share the list, and the call replaces it.

**Test.** `open_vault_uses_updated_bootstrap_peers`.

**Cost.** None. Another process still reads the list only when it opens the vault.
