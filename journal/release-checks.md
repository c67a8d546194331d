# Checking releases

P4 needed checks by a model that had not written the release code: in the history checker, the model check, the simulator and the load test. Counts and times are measured, on 2 shared cores in the debug profile.

## What "once" means

| Option | Verdict |
|---|---|
| Count the envelopes that recipients see | Too weak: recipients drop repeats, which hides a second firing. |
| Count certificates | Too strict: a handoff may drop an unacknowledged certificate, and the next configuration certifies again. |
| Record certificates and honest members' firings; a certificate in a configuration after a firing is a duplicate | Chosen. Only the simulator sees votes, so a load test judges by recipients alone. |

## Fixing a storm's deadlines

A deadline is in the signed header, but the preload runs before the peers start. Writing 10,000 releases through the overlay has the same problem and is slower. The lab therefore times the earlier preload, and plans the start at 1.5 times that rate plus allowances for peers and users. The allowances are guesses, tried only with 16 peers and 8 releases. The report shows any overrun, and an option replaces the estimate. A collection counts as the record's final read, which saves a second transfer.

## Liars in the simulator

Forging receipts without storing would lose records, which 4 liars may do anyway, and would hide violations of P4 behind unconfirmed records. A liar is instead a real host that exchanges no round message. It never votes, so it signs every receipt, and the simulator signs votes with its key.

## Faults found

Both were found by reading, and then reproduced with seed 1 before their fixes.

| Fault | Scenario | Result before the fix |
|---|---|---|
| A member's clock was never set back, so a fast one gained without bound | `skewed-clocks` | A check-in 10 s before the deadline could not be saved |
| A certificate in a late seal was dropped | `late-certificates` | Check-ins and overwrites were saved after the firing, and recipients could no longer collect |

After the fixes, 50 seeds each of `release-races`, `release-liars`, `rolled-back-voters` and `skewed-clocks` passed, and 5 each of the other 3 scenarios. A seed takes 0.2 to 0.5 s of CPU.

The release model has 1,711 to 45,718 states for each of 8 settings, and no violation within the fault budget. It could not have found either fault: it has no clock drift and no late seals.

## Found by more seeds

With 300 seeds each, on later code, `release-liars` lost a record in 8 seeds. Four liars and 3 honest members certified a version, while the liars and another honest member committed an unsaved overwrite and deleted the certified version 30 s later. The handoff then found 4 shares. Members now keep a superseded version that has a policy until the next handoff, and all 2,100 runs pass.

A second model review found that a late certificate could fire a release whose cancellation an untrusted later handoff had missed. It now counts only once every later configuration is trusted.

## Late certificates

A late certificate yielded to any higher check-in, so a fired release could become pending again.

| Option | Assessment |
|---|---|
| Yield only to a saved check-in | Seals cannot show that 7 members signed, and the owner would still be told that a fired release was postponed. |
| Always fire | Fires after a saved check-in. |
| Refuse check-ins while a certificate may be missing | If none appears, the deadline has passed and a live owner's release fires. |
| Store them, but sign no receipt | Chosen. None is saved, so the certificate wins. Without one, the check-in counts. |
| Also refuse overwrites | The owner could never cancel if the members never return. |

Writing a scenario for the deferral exposed a second fault: a deferred certificate was dropped, and its configuration was then trusted and never asked again. Manifests now carry the ballot. Four planted faults (yielding, signing receipts, not deferring, dropping) each failed 3 of 3 seeds of `unconfirmed-check-ins` or `deferred-certificates`.

## Open, by reading

- `check-in` orders releases by interval, not by deadline, and handles 8 at a time. With more than 8 it omits the random delay.
- A policy dates `release set` to within 1% of its interval.
- Each of the 7 scenarios has one shard and a directory that never stops. None crosses the end of a feed's day, or has lying feed members or guards.
