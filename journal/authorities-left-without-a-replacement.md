# Five `peer leave` commands stalled the directory

Found by a model tester on real processes.

## How it showed

In a network of 13 founders and 6 volunteers, 5 founders left one at a time. Each command exited 0, and the log then stalled.

## Cause

The command checked only that other peers could take the seats. A departed authority stays in the set until a designated machine replaces it, and there was none.

## Fix

The command refuses if the other designated machines cannot fill the set, and names `tiwa group designate`.

## Test

`only_a_designated_machine_replaces_an_authority` compares the check with what the log then does.

## Cost

Such an authority can leave only after a designation, or with `SIGUSR1`. That signal and a traffic cap still end it without the check, because a volunteer's cap must hold.
`network status` then lists an unreachable authority.
