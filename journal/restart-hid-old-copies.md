# A start before a restore hid the old copy

Found by a model tester on real processes.

**How it showed.** Members lost their stores and started once, or were restored once, and were then restored from a snapshot that was 325 s old. The network was `healthy`, and 16 and 12 of 24 reads were stale.

**Cause.** The [detection of old copies](restored-members.md) applied only if the log still listed the stored incarnation. The earlier start had announced another.

**Fix.** That announcement is evidence too. The authorities accept one only from a peer that has stored an epoch [at most 64 behind](announcement-hid-old-copies.md). Files whose epoch is over 90 before a statement of a later incarnation are therefore an old copy.
A later incarnation alone would not do, because a peer can crash before it stores the epoch that announces it.

**Test.** `restart_before_a_restore_does_not_hide_an_old_copy`, which also has that crash and an emptied log.

**Cost.** A copy from a stopped peer also counts as old once the peer has run again 90 epochs later, even if it holds every write. Seals from a clean stop stay complete.

**Still open.** A snapshot from under 90 epochs, about 5 idle minutes, before the last statement.
