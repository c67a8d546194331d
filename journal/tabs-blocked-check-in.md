# Six open tabs blocked **Check in**, and then **Wipe this device**

Model testers found the first by reading, and measured the second in Chromium after the first fix.

**Cause.** A browser opens 6 connections to one server, and each tab's status stream takes one. The first fix moved check-ins, changes of a release and removals to the browser's other pool, that of requests without credentials, which **Lock** and **Wipe this device** use. It limited them for each tab, but all tabs share that pool, so six waiting check-ins filled it.

**Fix.** Each of those calls also holds one of 5 Web Locks, which all tabs share. Check-ins have 2, and one is only for cancellations.

**Tests.** `tabs.test.js`, in Chromium, and the unit test "a check-in and a wipe are sent despite six status streams and stalled removals".

**Cost.** A third check-in, a fourth cancellation or a third other change waits in its tab until an earlier one ends. With six tabs, listings and transfers wait until one is closed. A browser without Web Locks keeps the limits for each tab.
