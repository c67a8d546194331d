# `release set` counted as reading the content

Found by a model tester. On a replacement device, `release set --yes` let a later `put --overwrite` destroy the unread content without consent.

**Cause.** `set_release` saved the content again, and marked that version as seen.

**Fix.** It keeps the flag of the version that it replaces, as a cancellation does. A flag that is already stored cannot be told from a real read.

**Test.** `setting_a_release_does_not_count_as_reading_its_content`.

**Cost.** Each further change of that release asks for consent, until the content is read.
