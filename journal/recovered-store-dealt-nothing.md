# A recovered store withheld or overwrote intact shares

Found by model testers who read the recovery of stores, and reproduced in the simulator. In each case a record with 5 intact shares stayed unconfirmed.

| Cause | Fix | Test |
|---|---|---|
| Recovery drops the tenure, from which a member took its index in an earlier configuration. It then dealt nothing | The index comes from any record's state. That also covers stores that were recovered earlier | `recovered_member_deals_the_fifth_share_of_an_awaited_configuration` |
| If damage had reverted the rows of a signed proposal, the member installed it again, over the later states that had survived | A recovered configuration keeps its states and feeds | `repeated_installation_keeps_the_later_states_of_a_recovered_store` |
| A late signer took the row that marks a recovery for evidence of an installation | That row is not counted | `store_that_lost_its_tenure_has_no_uninstalled_proposal` |

The seals of these members stay incomplete, so they add shares and vouch for no absence. There is no cost.
