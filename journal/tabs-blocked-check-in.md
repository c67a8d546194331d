# Six open tabs blocked **Check in**

Found by a model tester's reading, and reproduced in a unit test that models the browser's connection pools.

**Cause.** A browser opens 6 connections to one server, and each tab's status stream takes one.

**Fix.** Check-ins, changes of a release and removals use the browser's other pool, that of requests without credentials. Limits for each method keep one connection free for **Lock** and **Wipe this device**.

**Test.** "a check-in and a wipe are sent despite six status streams and stalled removals".

**Cost.** One tab runs at most 2 check-ins at once, and one call of each of the other methods. With six tabs, listings and transfers still wait until one is closed.

**Open.** The limits are per tab, but all tabs share the pool. A model tester measured in Chromium that six tabs, each with a waiting check-in, block **Wipe this device**, which worked before this fix.
The fix stays, because six idle tabs were enough to block a check-in.
