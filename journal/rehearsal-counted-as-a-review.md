# **Rehearse** cleared the notice of another device's change

A model tester's lead, confirmed by a unit test of the page's calls.

**Cause.** **Rehearse** and **Change** shared a call that counts the terms as seen. The rehearsal's dialog shows no deadline, so a shortened one lost its notice and needed no consent.

**Fix.** **Rehearse** only refreshes the record.

**Test.** "a rehearsal reads the release without counting its terms as reviewed".

**Cost.** None.
