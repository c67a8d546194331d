# An announcement could hide an old copy

Found by a model developer who read the [detection of old copies](restored-members.md), and reproduced in the directory's in-memory network.

**Cause.** A starting peer announces itself and asks random peers for epochs at the same time. If those were down or restored too, its first update already had its new incarnation, and no longer showed how long the old one was active.

**Fix.** The authorities answer an announcement from over 64 epochs ago with their epoch, and include it once the peer has caught up. Five minutes of the log have at least 75 epochs.

The store was also marked only at the announcement. If that waited for a stalled directory, a second restart lost the finding, because the stored log was then up to date. The mark now follows the catch-up at once.

**Tests.** `announcement_that_precedes_the_catch_up_does_not_hide_an_old_copy` and `old_copy_is_marked_before_the_peer_is_announced`.

**Cost.** A peer that was down for that long is announced one retry later: 0.5 s, or 3 s with over 64 storage peers.
