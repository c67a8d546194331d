# Expelled and revoked peers kept their shares

Found by a model tester. The second case was a documented limit.

## Cause

- An authority that was down during its group's expulsion stays listed until it is replaced. The shard host erased shares only for an unlisted peer, and the process exited only for a revocation.
- A founder that had left the list of former peers was refused as unknown, before the check for its revocation. So was a peer whose credential a key replacement had voided.

## Fix

A removed peer without a seat erases its shares whether or not it is listed. A refusal for an expelled group counts as a departure, so the process exits with code 6 once it has erased them. An unknown peer looks up the revocation or expulsion for the group of its credential, or of genesis, and erases its store.

## Tests

`authority_that_was_down_during_its_expulsion_erases_its_shares_and_exits` in virtual time, and `founder_that_is_no_longer_a_former_peer_returns_unless_it_is_revoked`.

## Cost

None.
