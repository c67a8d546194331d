# A replaced issuer kept `network status` at `degraded`

Found by a model tester on real processes.

## How it showed

After the loss of the issuer's machine, the groups listed a new issuer and, as the guide says, the old one last. `network status --wait` then always exited 4, and named no cause.

## Cause and fix

`healthy` required every listed issuer to sign, although the old one is listed only for its keys. An issuer after the first whose peer the directory has removed no longer counts, and a warning names the case.

## Test

`departed_issuer_degrades_the_network_only_as_the_first`.

## Cost

The directory cannot tell a replaced issuer from a dead standby. Once removed, both give the warning and a `null` in `issuers`, and neither gives `degraded`.
