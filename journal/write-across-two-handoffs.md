# A new record's write had an unknown outcome after two handoffs

**Found.** `guides_work_from_founding_to_departure_under_load` failed once in CI: its only writer got `OutcomeUnknown` while a volunteer joined and left.
A build that printed the write's state repeated that in 2 of 42 runs. Both writes had signed a commit in configuration 6.
Six and 8 members staged them in configuration 7, which ended within 4 s, and configuration 8 answered `Reclaimed`.

**Cause.** Members accept a creation only in the configuration of its generation and the next one, or a replay could revive a reclaimed record.
After two handoffs, "never carried" looked the same as "carried, deleted by another device and reclaimed", and a second version could undo that deletion.

**Fix.** A handoff drops only markers of the previous manifest. Each member remembers the markers of a shard's last 8 manifests for 10 minutes,
and its `Reclaimed` reply says since which configuration none was above the proposal. If 5 members vouch for every handoff since the
commit, one of them is honest, so the commit was never carried. The write then starts again in the current generation.
A manifest that does not confirm absent records ends the history. What members accept, seal and erase is unchanged.

| Rejected | Reason |
|---|---|
| Five `Staged` replies in the middle configuration as the proof | It covers both observed runs, but not a configuration that never serves the writer |
| Accepting a generation for more configurations | Markers must then stay as long, and earlier builds have already dropped some |
| A minimum serving time before a planned handoff | It only narrows the window, and delays joins and departures |

**Tests.** `new_record_is_saved_although_handoffs_precede_its_commit` and `new_record_is_saved_although_it_loses_a_commit_in_each_of_several_configurations`
failed without the fix. `write_is_not_repeated_after_its_version_was_deleted_and_reclaimed` guards against a revived record.
The end-to-end test then passed 36 of 36 runs, each on 2 cores of a shared machine.

**Cost.** The reply has one more number, so the wire format changes. A deleted record's ID stays in memory for up to 10 minutes after its marker has left the disk.
The outcome is still unknown if 5 members have restarted or joined during the write.
