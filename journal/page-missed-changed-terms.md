# The page gave no notice when another device changed a release that it had listed

Found by a model tester, through the page's API. The device went on postponing a release to another recipient.

**Cause.** A change was reported only against terms that count as consent, and the page stores those only in **Change**. It loads the list in the background, so listing must give no consent.

**Fix.** The page stores the first terms that it lists in the new state file `listed-releases`. They are the baseline for notices until the device has set or reviewed any.

**Test.** `change_of_a_listed_release_is_external_although_the_listing_gives_no_consent`. It uses the new call, so only the tester's script ran without the fix.

**Cost.** One more state file. A change before the first listing by this build is not reported.
