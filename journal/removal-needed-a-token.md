# `rm` needed a token, and a repeated upload paid again

Found by a model tester.

| Bug | Cause | Fix |
|---|---|---|
| `rm` of an interrupted upload failed with `no_tokens` | Its deletion marker creates a record | Without a token, it erases the chunks' keys instead |
| An upload under a removed name spent one token too many | It fetched a token for the end of the catalog, and then reused an erased entry | It fetches none if it knows such an entry |

Deleting the chunks without a marker was rejected: a [copy of the device](discarded-upload-in-a-copy.md) could save their root meanwhile.

**Tests.** `removal_of_an_interrupted_upload_needs_no_token` and `upload_under_a_removed_name_resumes_after_two_handoffs`.

**Cost.** After an `rm` without a token the chunks stay on the network, with no key that reads them.
