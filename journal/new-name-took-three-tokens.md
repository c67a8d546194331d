# A new name took 3 tokens after another device had added one

Found by a model tester. A device with 2 tokens lost both and saved nothing.

**Cause.** The device fetched a token for the end of its cached catalog. The other device had claimed that index, so the next one took a further token.

**Fix.** If the network requires tokens, a creation reads the catalog's end beside the record, and fetches the entry's token afterwards.

The first fix counted the time to connect towards the read's limit of 10 s, which a model tester exceeded with a slow proxy. Only that tester's script covers this case.

**Test.** `new_name_takes_2_tokens_after_another_device_has_added_one`.

**Cost.** With tokens, a new name takes 5 round trips instead of 4, and more if the catalog has grown. Two devices that claim one index at once still both pay for it, as does one whose read takes over 10 s.
