# Removed members of an expelled group never handed off their seats

**Found** by a model tester. A shard had lost 5 members, 2 of them from a group that was then expelled. Those returned with intact stores, and the shard still refused all requests.

**Cause.** The directory refused every announcement of a removed peer whose group had no quota. Only revoked peers had an exception, and it too needed a free quota.

**Fix.** A revoked or expelled peer that still holds a seat may announce itself, whatever the quota. It gets no new seat, and is removed once it has handed off its own.

**Test.** `removed_member_of_an_expelled_group_returns_only_to_hand_off_its_seats`.

**Cost.** Such a peer relays circuits until its last handoff, as one that ran during the expulsion does.
