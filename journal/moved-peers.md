# Peers ignored a newer address in `network.toml`

Found by a model tester on real processes.

## How it showed

1. After every founder had changed its address, a new peer with a refreshed `network.toml` stayed `joining` at epoch 0.
2. Six authorities restarted at new addresses at once. The log stayed stalled, and a recovery did not restart it.

## Cause

A peer dialled the address in its own directory, however old, and used the bootstrap address only for a peer that the directory lacked.
A new address enters the directory only by an epoch, so in the second case each moved authority reached 7 of the 8 others that it needs.

## Fix

A peer tries the bootstrap address when the listed one fails. That fixes the first case, and gives the second a [manual remedy](../docs/recovery.md#the-directory-has-stalled).

## Still open

Without that step the second case still stalls. Relaying signed addresses outside the log needs a new message and a rule for their order, and was not attempted.

## Tests

`peer_joins_after_every_founder_has_moved` and `log_resumes_if_moved_authorities_list_each_other_as_bootstrap_peers`. `log_resumes_after_six_authorities_move_at_once` is expected to fail.

## Cost

While a peer with two different addresses is down, each attempt to reach it can take two connection timeouts instead of one.
