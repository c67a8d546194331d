# Members that obstruct a handoff

Six seeds of `withheld-parts` failed, and the [review](handoff-review.md) left several ways to obstruct a handoff. Options were compared by reasoning. Results are from the simulator.

## Seed 1075 lost 4 records

Four dealers corrupted the same 2 members' parts. Two defects combined:

- Excluding a dealer takes up to 2 proposals. The second waited for a retransmission, and the signer's rate limit dropped later ones, so 7 signatures activated a manifest before the victims had shares. The coordinator now answers an objection at once, and a signer takes 9 proposals without a limit.
- The next handoff then had under 5 valid dealings. Accused dealers counted as having contributed, so nothing was awaited, and the only recoverable sharing was erased. They now keep their configuration unresolved.

The other 5 seeds were a defect of the scenario. A victim coordinated, so its complaint was never transmitted or counted, and the known liars were never chosen again. A trace showed proposals with complaints in each of them. The scenario now counts complaints in proposals, and delivers the liars' dealings first. It requires the effect in the first handoff instead of in any of 20, and that no second handoff is needed. Withheld proposals must now cause a takeover within 9 handoffs, instead of a second handoff within 20.

## A coordinator left 2 members without shares

| Option | Assessment |
|---|---|
| Keep the previous sharing as a further source | 128 more bytes a record, and two dealings a record in consecutive handoffs. |
| Signers forward whole dealings | 9 times the parts, and the coordinator can still ignore complaints. |
| Sign once all members confirm their shares | One liar would hold every handoff for the timeout. |
| Sign once all but one confirm | Chosen. It costs one message delay. One liar can no longer omit 2 members. |

A wrong guess was that this also stops two liars. A model review showed that they can confirm only their own proposal. Signers cannot tell it from the honest one, which also has 7 confirmations, and eventually sign both.

Signers now also forward parts, but only where they used to sign without confirmations, so a normal handoff sends nothing more. Forwarding alone left two ways to omit a member: a corrupt part whose complaint the coordinator ignores, and a seal request without the member's offer. Signers therefore check complaints and offers themselves. A first version kept one objection for each proposal, and `withheld-proposals` showed that the second victim then got no shares.

`withheld-shares` has one victim, where 8 confirmations must erase nothing, and then two victims of two colluding coordinators. Without forwarding, 6 of 6 seeds fail. It first also required that liars that withhold the parts activate nothing. That was wrong: in a trace of seed 6 their manifest equalled the honest one, and all 9 members had confirmed it.

Still open, by reasoning: a member that rejects a proposal's skipped peers makes no offer for it, so a liar that skips its accomplice can omit it. That gives up the accomplice's seat.

## A summary satisfied the authorities

Reports from 5 members could have replaced the authorities' check, but 4 liars and one overloaded member could then evict an honest one. A dealing is valid only for one set of offers, so authorities cannot check its use. They now demand a seal without a dealing. A member that supplies it keeps its seat and blocks nothing.

That opened a new fault, which `withheld-seals` found in 3 of 5 seeds: a faulty coordinator collected honest members' demanded seals and activated a manifest without dealings, which made every record unconfirmed. Signers now refuse or delay such a manifest.

## Guards received demanded seals

Authorities first relayed those seals. A model review found that this gave guards record IDs and check-in times.

| Option | Assessment |
|---|---|
| Only authorities that are not guards relay | Both roles go to the longest-lived peers, so too few may remain. |
| Authorities relay ciphertext, and recipients prove an invalid one | Removes a withholding member whatever the number of liars. It needs a key for each recipient, a complaint that leaks no record, and a second round at the authorities. The length still shows the number of writes. |
| 13 other storage peers relay | Shows the records to peers of nearly every group. |
| The new members relay, and authorities count their receipts | Chosen. No peer outside the committee sees the seal. |

The threshold is 3 receipts from the 8 other members. With 4, four liars and one overloaded member could remove an honest one, and draw for a fifth seat. With 3, four liars can keep their shard sealed, which the authorities' relay prevented. Three liars can already make records unreadable, so the second risk was accepted.

Every scenario now checks that no guard receives record data, or any release message but the public feeds. Planted faults failed 2 of 2 seeds each: a seal sent to the authorities and ignored receipts in `demanded-seals`, and a threshold of 1 in `withheld-seals`.

## Members that never sign

Any probe can be answered falsely, and the signatures in an activation are the coordinator's choice. Only a coordinator knows that it sent a proposal, so a skip needs statements from 5 of them. A signature on any later proposal withdraws a statement, so signers send theirs to every member. The review found that two liars could make an honest member late, by withholding their confirmations from it alone. A member therefore stops waiting once 5 others have signed.

## Repeated requests

A budget for each requester fails, because a liar can make honest members ask: it seals one, or withholds its share. The serving period therefore doubles for the shard as a whole. A request every second now causes 5 handoffs in 300 s. The limit of 160 s is about the time that an audit needs to find a gap.

## Erasure after a departure

Listing a peer until it has erased would let it stay listed indefinitely, and does nothing for a removed peer. Members instead answer status requests from former peers, on links limited to 4 KiB messages. That replaced the statuses that signers sent ahead of the activation.

## Second model review

- A faulty dealer and coordinator could give 2 members subshares that matched the dealt commitments but not the manifest's, so they had no valid complaint. A signer now checks the combination before it forwards. `forged-dealing` fails 3 of 3 seeds without the check.
- Three liars could withhold confirmations and signatures from 2 honest members, who then saw only 4 signatures and were skipped. The coordinator now forwards 5 signatures before it starts its timer, and accuses only members that got its proposal. `isolated-signers` fails 3 of 3 seeds without either rule. The cost is that a member that answers only probes is never skipped. The scenario's first form sent the false accusations only to old members, so no newcomer accepted the skip and the planted fault passed that check.

[Seal demands](seal-demands.md) has since replaced the receipts described above.
