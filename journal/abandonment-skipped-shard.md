# `abandon-shards` skipped a shard

Found by reading, after the operators' test had to repeat the decision.

## Cause

A decision names configurations, and the log ignored one that had been handed off while the groups signed. The command still printed that the decision was in effect. An unconfirmed shard keeps handing off, so this was its normal case.

## Fix

The log abandons the named configuration's active successor. The review and the check after the submission use the same rule.

A model tester then submitted a decision after all members had returned, and every device reported a loss. The log cannot know that a shard is healthy, so `network submit` refuses a decision if a shard that was handed off no longer waits for members.

## Tests

`accepted_decision_abandons_a_shard_that_had_a_handoff_meanwhile`. The operators' test submits a decision after the members have returned.

## Cost

A signed decision applies to the shard until another decision is included. An undecided block with such a decision derives another epoch than in earlier builds, so no upgrade should interrupt its submission. An activation that was signed just before the decision can still follow it; the decision must then be repeated.
