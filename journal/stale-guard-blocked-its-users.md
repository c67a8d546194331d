# A guard with an old directory blocked its users

**Found.** By a model tester, on real processes. One guard lost its TCP links to the other peers, but kept UDP and its clients.
After the next handoff every `get` failed, and a release fired while `check-in` was retrying.

**Cause.** The members answered that they served a later configuration, and the client waited for an epoch that its guard never sent.
Each such answer counted as a sign that the guard worked, so no timeout selected a standby.

**Fix.** Such an answer no longer counts as a served request. Any operation moves to a standby if no epoch has arrived in the 8 s since
a member reported a handoff, and no member has served a request for 5 s. A guard that withholds epochs on purpose is left in the same way.

**Test.** `read_leaves_a_guard_that_brings_no_epoch_after_a_handoff` failed without the fix.

**Cost.** Each command on such a guard takes 8 s longer. If the directory stalls while a shard is sealed, its clients also try a standby, which then sees their address.
The status commands still do not name the guard.
