# `abandon-shards` skipped a shard

Found by reading, after the operators' test had to repeat the decision.

## Cause

A decision names configurations, and the log ignored one that had been handed off while the groups signed. The command still printed that the decision was in effect. An unconfirmed shard keeps handing off, so this was its normal case.

## Fix

The log abandons the named configuration's active successor. The review and the check after the submission use the same rule.

A model tester then submitted a decision after all members had returned, and every device reported a loss. The log cannot know that a shard is healthy, so `network submit` [refuses](late-abandonment-of-resumed-members.md) a decision if a shard no longer waits for members.

An activation that was signed just before the decision could follow it, and ended the abandoned configuration without abandoning anything. The log now records the decision's epoch, and also abandons a successor whose proposal is older. Refusing that activation was rejected, because the shard would stay sealed until the attempt timed out.

## Tests

`accepted_decision_abandons_a_shard_that_had_a_handoff_meanwhile` and `decision_applies_to_a_handoff_that_began_before_it_and_to_no_later_one`. The operators' test submits a decision after the members have returned.

## Cost

A signed decision applies to the shard until another decision is included. An undecided block with such a decision derives another epoch than in earlier builds, so no upgrade should interrupt its submission. The epochs take one extension table, which earlier builds cannot decode.
