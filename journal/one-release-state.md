# One source for a record's release state

**Found** by a model tester in Chromium. After another device set a release, Releases showed it, and **Change** counted its terms as seen. Records still showed no badge, so **Replace** gave
the recipients new content without a warning. A cancelled release kept its badge, and a deleted record its row.

**Cause.** The page had two lists. Each request reloaded whichever its author had thought of, and the only warning for a seen release was computed from the older one.

| Option | Result |
|---|---|
| Reload the records in the two functions that lacked it | The next new request would lack it again, and a command-line process on the same device would still go unnoticed |
| Take the badge from the list of releases | The same fault in the other direction, after **Refresh** in Records |
| Push the cache in the status stream | Sends every name after each change, and needs a watcher for other processes |
| **Reload the device's cache after every request, and check consent in the server** | Chosen |

`RecordInfo` has `has_release` and `is_fired`, which `ls` and the page both show. Only a change in the cache is passed on to the list of releases, because that list can have a deadline whose record is not yet downloaded.
A request states whether its dialog showed the warning, and the server asks for consent if the cache disagrees.

**Cost.** One more local listing after each request.

**Test.** `devices.test.js`, in Chromium.
