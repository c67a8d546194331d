# Deferring repeated restarts left writes with 7 holders

Found by a model tester who read the rule that makes a repeated restart wait for the serving period. If 2 members restarted repeatedly,
neither was seated for up to 160 s. Each write in that time had 7 holders, so 2 failures and a departure would have lost it.

The wait now applies only while the 8 other members serve. `two_members_that_restart_repeatedly_are_seated_without_a_serving_period` shows it.

The cost is that 2 members that restart together, or one beside an absent member, can again cause a handoff at each restart.
