# A founder could not return after 128 other departures

**Found** by a model tester. Three founders returned with intact stores, were refused, and left 8 shards unconfirmed.

**Cause.** The directory had dropped them from its former peers, and an unknown key needed a credential, which founders lack.

**Fix.** The genesis epoch counts as a designated credential of the founder's group. Revocations, the quota and the join rate apply as usual.
Never dropping founders was rejected, because it would not help those that are already dropped.

**Test.** `founder_that_is_no_longer_a_former_peer_returns_unless_it_is_revoked`. It used to expect the refusal.

**Cost.** Only a revocation keeps a founder's key out, also after `replace-key`. A dropped volunteer still needs a new credential after `replace-key`, because its old one looks like a thief's.
