# A cached firing hid a renewed release

**Found.** By a model tester, on real processes. A release fired, the network was rolled back, and a second device set a
new release for that name. The first device's check-ins reported `fired` and exited with code 0, and the new release
fired.

**Cause.** A check-in sent no request for a record that its cache listed as fired.

**Fix.** It reads a fired record like any other. The cached firing counts only if the record is lost, or is unavailable
in a network with no known loss.

**Test.** `check_in_postpones_a_release_that_was_renewed_after_its_firing_was_lost`.

**Cost.** One more read for each fired record in every check-in and listing. After a loss of data, an unavailable fired
record gives exit code 4.
