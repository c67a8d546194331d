# A firing could miss exit code 5

**Found.** By a model's review, and for the page by a model tester. A check-in whose report could not be printed, or
whose tab was closed, still counted as having reported the firing. A lost record that the device had never read was
never reported as new.

**Cause.** The library stored the acknowledgement before it returned the report, and only in the record's cache entry,
which a record that was never read lacks.

**Fix.** The command acknowledges a firing after it has printed the report, and the page at **Dismiss**. The new state
file `firings` holds the acknowledgements by record index. `Vault::check_in` still acknowledges, as its callers expect.

**Test.** `lost_fired_record_is_fired_for_its_owner_and_lost_for_its_recipient`,
`firing_stays_new_until_its_report_is_acknowledged`.

**Cost.** The page's check-in reports a firing until it is dismissed. A lost firing that an older version could not
remember is reported once more.
