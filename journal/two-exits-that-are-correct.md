# Two reports of exit code 1 that are not bugs

Both are leads of model testers, repeated on real processes. Nothing was changed.

| Lead | Result |
|---|---|
| `put --overwrite` after a salvage | It failed with `conflict` for exactly the 6 of 16 records whose surviving version another device had saved. After `get --accept-unconfirmed` it succeeded, as its hint says. |
| `get`, `ls` and `rm` on a full `TIWA_HOME` | Each fails before it changes anything, and names the file and "No space left on device". They must record a new version to detect a later rollback, or their intent. `check-in`, `release list`, `release cancel` and `wipe` succeeded. |
