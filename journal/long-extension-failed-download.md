# A second download of a name with a 253-byte extension failed

Seen once by a model tester on the page, and reproduced in a unit test.

**Cause.** The numbered name shortened only the stem, so ` (2)` and the extension exceeded 255 bytes.

**Fix.** An extension of over 127 bytes counts as part of the stem.

**Test.** `second_download_of_a_name_with_a_253_byte_extension_gets_a_number`.

**Cost.** None.
