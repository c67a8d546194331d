# A forked guard kept all storage peers `connecting`

Found by a model tester, in the control of another script.

## Cause

The guard's announcement was valid on the restored branch too, so that log listed it as active. It opened no link of that branch, but its directory messages counted as signs of life, so it was never removed.

## Fix

A node that holds evidence of a fork answers every message with `Forked`. The receiver ignores its bytes for failure detection until it claims another epoch. It is then removed like any silent peer, and still serves its own branch to peers that rejoin.

## Test

`forked_guard_does_not_keep_the_other_peers_connecting`, in virtual time.

## Cost

One new message.
