# A new record's write has an unknown outcome after two handoffs

Still open. `guides_work_from_founding_to_departure_under_load` failed now and then: its only writer got `OutcomeUnknown` while a volunteer joined and left.

**Evidence.** It failed once in CI. A build that printed the write's state repeated the failure in 2 of 42 runs, each on 2 cores of a busy machine.
Both writes had signed a commit in configuration 6. Six and 8 members staged them in configuration 7, which ended within 4 s, and configuration 8 answered `Reclaimed`.

**Cause.** Members accept a creation only in the configuration of its generation and the next one, or a replay could revive a reclaimed record.
After two handoffs, "never carried" looks the same as "carried, deleted by another device and reclaimed", and a second version could undo that deletion.

**Options.** None is built.

| Option | Assessment |
|---|---|
| Take 5 `Staged` replies in the middle configuration as proof that the commit was not carried | It covers both observed runs, but not a configuration that never serves the writer. A pending commit also gets `Staged`, so it needs a model check |
| Accept a generation for more configurations | Markers must then stay as long, and earlier builds have already dropped some |
| Let each configuration serve for some seconds before a planned handoff | It narrows the window for every write, and delays joins and departures |

**Test.** `new_record_is_saved_although_two_handoffs_precede_its_commit` is an expected failure. The end-to-end test keeps its load and its assertion.
