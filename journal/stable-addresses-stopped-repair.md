# Stable addresses stopped all repair in a small network

**Found.** By a model tester, on real processes. The guide's `group set-addresses` turned 16 founders into 7 guards and 9 storage peers.
No later failure was repaired, and after the fifth, 4 shares remained.

**Cause.** Each stable address added a guard for as long as a committee could be seated. Once it could not, the rule only cancelled promotions.

**Fix.** Stable addresses add guards only while 11 storage peers remain, and give them up below 10. While no committee can be seated,
each epoch demotes one guard of a group that could fill a seat.

**Failed attempt.** The first fix demoted only guards above the usual number. A model tester saw that one group's 3 addresses
take all 3 guards, so the loss of another group leaves 8 seats. Such a guard now changes roles with a spare peer of another group.
The tester then read that this could demote the last serving guard, and did nothing if 2 seats were missing. Both are fixed.

An upgraded authority may hold a lock on a block of the earlier build, so this is version 3 of the rules. An authority starts it with a new statement once a group has listed an address, which repairs existing networks too.

**Test.** `guards_at_stable_addresses_replace_failed_members` failed without the fix, with 5 storage peers.
`group_that_has_all_guards_gives_one_up_when_other_groups_leave` failed with both earlier fixes,
and `last_serving_guard_is_not_demoted_for_a_seat` with the second.

**Cost.** One new statement and one directory row. With 18 stable addresses, a network of under 29 peers has storage peers at some of them.
A demoted guard has seen client addresses, and then holds seats.
