# A departing authority kept a copy, and so never stopped

Found by a model tester on real processes.

**How it showed.** Three founders left at once, with no designated machine to replace them. The third had handed off every seat, and was still `leaving` after 90 s.

**Cause.** The first departure had made it a newcomer, so it held rows of a configuration that was then activated without it. Only an unlisted peer or a guard erased such rows, and a removed authority stays listed.

**Fix.** A removed peer without seats erases them too. Any other such peer is unlisted in the same epoch, so the rule relies on nothing new.
`peer leave` also [refuses that departure](authorities-left-without-a-replacement.md), but a signal or a cap still causes it.

**Test.** `removed_authority_erases_its_copy_for_a_seat_that_it_never_took`.

**Cost.** None is known.
