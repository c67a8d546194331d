# Two failed guards hid the third

**Found** by a model tester, who blocked the UDP of an owner's first two guards. Most reads were refused, and sent nothing to the third.

**Cause.** Those guards accepted the connection and then closed it. The session remembered only the latest failure, and so alternated between them.

**Fix.** It remembers every guard that has failed since the last connection that did not, and tries the one with the oldest failure first.

**Test.** `client_reaches_its_third_guard_after_two_without_entry_links`.

**Cost.** After two failures in a row the third guard also sees the client's address, as it did when the others were unreachable.
