# A release fired right after members without UDP were replaced

**Found** by a model tester, who dropped the UDP packets of 6 storage peers 8 s before a deadline. Each shard with 3 of them served
no owner, was handed off 13 s later and fired at once. Three of 6 waiting check-ins exited 5.

**Cause.** Only the cut-off members noticed the outage, and the handoff unseated exactly those. The others counted a member that
answers over TCP as live.

**Fix.** A member that has stated a link outage, and hears no guard, does not vote while under 7 members are live without such a statement. That covers long outages.
A handoff comes too early for it: the statement comes after 12 s, the shard is sealed at once, and
the first handoff can end before the third statement. Old members and newcomers therefore remember for 20 s which members each epoch showed
as down. Three, of which one has a link outage, start the grace period. Replacing fewer delays deadlines by 8 s, so that further statements arrive first.

**Failed attempt.** At first every member counted the statements. They last a minute, so a tester saw that short outages of single members in turn would delay a release without limit.
Now the limit of 7 minutes of service applies, except at members that are still cut off. `stated_link_outages_of_members_that_hear_a_guard_delay_a_release_by_under_ten_minutes` covers that.

The 8 s at first followed only the replacement of a member without links. If 2 members lost UDP 10 to 12 s before that of a silent one, their statements came too late.

**Tests.** `replacement_of_a_silent_member_beside_2_link_outages_gives_a_grace_period`,
`replacement_of_3_members_without_links_gives_a_grace_period_and_that_of_2_gives_none` and
`long_link_outage_of_3_members_without_replacements_ends_with_a_grace_period`. All fail without the fix.

**Cost.** Those 8 s after each replacement of a failed member, and a grace period after 3 failures within 20 s that did not overlap. A shard that cannot replace 3 such members
fires nothing until their links return. Its grace period starts when they retract their statements, which takes at least a minute.

**Still open,** as a regression from this fix. A model tester dropped the UDP packets of 6 of 16 storage peers for 16 s in every 120 s, and 5 of 6 releases were pending 639 s after their deadline.
By reading, the limit counts each member's own time in its seat, and seats that alternate between two peers reach it late. Passing that time on to new members was not attempted.
The fix stays, because a release that fires during a check-in is worse than a late one. [One budget](one-grace-budget.md) later bounded the delay.
