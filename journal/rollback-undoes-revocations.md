# A rollback undoes revocations and decisions

**Found** by a model tester, who restored all peers. A revoked peer joined, and a replaced key admitted another. **This is open.**

**Cause.** Both changes exist only in the lost epochs.

**Why no fix is complete.** After a restore of all peers, they have exactly the files that they would have if the change had never been submitted.
Only a witness can differ, and none need exist: a device can prove the rollback with an epoch from before the revocation.

| Design | Why it was rejected |
|---|---|
| The proof carries the lost epoch's revocations and groups, which its header certifies | The tables hold no signature of a group. Keys of 7 authorities, also retired ones, can already forge a proof for any outage of the last 30 days. They could then replace every group's key and revoke every peer |
| The tables keep the signed entries, for witnesses to submit again | Existing rows have none, and it needs a witness of a late enough epoch. Decisions must be repeated without a gap, so a lost `abandon-shards` would be repeated on the restored shards, and destroy records |
| Peers refuse joins after a rollback, until the groups confirm | With the old keys restored, a thief still has a vote, and no lost peer could be replaced meanwhile |

**What operators get.** With each rollback, `network status` says what to repeat, and the [guide](../docs/recovery.md#peers-were-restored-from-a-snapshot) has the steps.

**Test.** The expected failure `revocation_survives_a_proven_rollback`.
