# Network time

**Problem.** An epoch's time was the median of the authorities' wall clocks, and could only rise. With 7 of 13
clocks 2 days fast for 3 epochs, a release due in a day fired, and the log stayed ahead.

The options were compared by reasoning. Only the chosen one was built.

| Option | Result |
|---|---|
| Cap each epoch's step at 4 s | Epochs can follow each other in 0.3 s, and a real outage is never caught up. |
| Always slew towards the wall clocks | 200 ppm towards a wrong clock is 17 s a day, and 10 minutes in 35 days. |
| Monotonic time only | 50 ppm is 26 minutes a year. |
| A tolerance that grows with the time since agreement | At 100 ppm it accepts a constant 10-minute error after 69 days. |
| A starting authority adopts the latest epoch's time | That time is old by a consensus round or more, and the lag adds up over restarts. |
| **Monotonic time, polled from other authorities; the growing tolerance is tested only when the wall clock steps closer** | Chosen. In unit tests the error is 0 ms after 5 years at 100 ppm, and after a step that lasts a year without drift. |

**A log that is ahead.** Freezing it delays every new release and stalls log time. Running it slower still fires
dated releases early. Stepping back is right, but at a restart "the log is ahead" and "the clocks are slow" look
alike, and following slow clocks dates new deadlines too early. A stored lower bound separates the two. It is a new
file, so no stored format changed. Corrections have their own signature domain, because a stored proposal with
early readings must still derive the hash that stored votes name.

**Wrong guess.** The first draft set a clock back when 8 others were behind. Eight paused virtual machines would
then have outvoted the 5 that ran, so it takes 9.

**Slewing.** The first version counted `CLOCK_MONOTONIC`, which follows a time daemon's slewing. By default chrony
removes a large error by slewing at up to 8.3%, so one bad server would have moved network time by 2 hours a day.
Correcting only the signed clock is not enough: reports are extrapolated for up to 5 s, and the rule "step to the
fifth latest" would ratchet that gain in. The whole peer therefore counts `CLOCK_MONOTONIC_RAW`. A reading took 59 ns
against 58.

**Small steps.** A step of under 10 s was followed, so it fired a release up to 10 s early. Voting 10 s after each
deadline would hide that, but delays every release. Instead the clock remembers the step, and follows only the rate.
