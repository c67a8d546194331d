# A removed release disappeared without a warning

Found by a model tester. Another device removed a record with a release, and two handoffs reclaimed the deletion marker. `check-in` and `release list` then reported no change.

**Cause.** Changes were found by comparing the seen terms with the cache, and reading an absent record evicts it from the cache.

**Fix.** Both commands visit every seen release, cached or not. Their report carries each confirmed absence, and changes are found from the report first.

**Tests.** `removal_is_reported_after_its_marker_is_reclaimed` and `reports_match_the_model_after_seeded_commands`.

**Cost.** One read for each removed release, until it is reported.
