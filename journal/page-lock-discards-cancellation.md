# Locking the page discarded the warning of a cancelled release

Found by a model tester, in 3 of 3 runs through the page's HTTP interface.

**Symptom.** Another device cancelled a release, and an open page polled it. After a lock without **Dismiss**, neither the page nor `tiwa check-in` warned again.

**Cause.** Each report removed the stored terms, which are the only evidence of a cancellation. The notice itself was only in memory.

**Fix.** Only **Dismiss**, or the owner's own removal or cancellation, removes the terms. A report that shows the release again withdraws the notice, so that a late **Dismiss** cannot remove the terms of a pending release.

**Test.** The browser step "another device's cancellation is reported until it is dismissed".

**Cost.** The notice returns at every unlock until it is dismissed, and the cancelled release's name and terms stay in the encrypted state until then.
