# A recipient that another device restored was not reported

Found by a model tester. One device removed a recipient, and another added them again. The first gave no warning, and its next overwrite needed no consent.

**Cause.** A device accepted any of the last 8 sets of terms that it had seen or tried to set.

**Fix.** Only the latest seen terms count, and those of a change while its outcome is unknown. A change that fails definitely is undone in the state. The file's format is unchanged: the last entry of a stored list is the seen one.

Reading found that `release list` marked terms as shown before it printed them. Terms and cancellations now count as seen once the output is written, so `take_external_changes` became `list_external_changes` and `mark_cancellations_seen`.

**Tests.** `terms_that_another_device_restores_are_reported`, `reports_match_the_model_after_seeded_commands`, and listings to `/dev/full` in `change_from_two_devices`.

**Cost.** A stored list whose terms had returned to an earlier set can cause a needless warning, until `release list`.
