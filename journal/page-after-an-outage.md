# The page was late after an outage, and misdescribed fired records

Found by a model tester, once each in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| After a 7-minute outage, a firing was unreported 63 s after its deadline, and "unreachable" stayed | The outage used up the 5 retries, which left only the polls every 270 s | A retry that reaches no guard resets the count, and the list of records is retried too |
| **Replace** on a fired record said that recipients would get the new content | The dialog looked only at `has_release` | No dialog is shown, and the server's refusal gives the cause |
| "Too late" named no release | The outcome held only a count | It lists the fired names |

Unlimited retries were rejected: each one reads all releases together, which can link them. A retry that reaches no guard sends nothing.
While a guard answers but a committee does not, the limit of 5 remains, and a firing can be shown up to one poll later.

**Tests.** "a firing is shown within a minute after a long outage", which was an expected failure. The browser steps "replacing a fired record is refused, without a dialog" and "a check-in by keyboard reports a firing, and works during an upload".

**Cost.** While no guard is reachable, an open page tries to connect every 10 to 20 s. The first retry that succeeds reads all releases together.
