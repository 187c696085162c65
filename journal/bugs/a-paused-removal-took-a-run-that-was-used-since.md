# A paused removal took a run that had been used since

**Found by** an independent search of the operator's tools.

**How it showed.** `prune --delete` was paused after its last check. The run was extended and given a note. `prune` went on, and deleted it.

**Cause.** After the checks, only the run log was compared.

**Fix.** Before its checks, a removal notes each run's records, heartbeats and note. It compares them before its record, and again after it, when any launch would learn that the run is gone. If they have grown, it takes the record back and deletes nothing.

**Test.** `a_removal_spares_a_run_that_has_been_used_since_its_checks`.

**Cost.** About fifteen more small calls for each removal.

**Found later,** by an independent test of this fix. Retired runs were not watched, and now are. Taking a record back ended any doubt about the current run, and no longer does; that has no test.
And a record that arrived after its removal had died was taken back by nobody. It now gives the length of the current run's log, and readers disregard it if that has grown. A note alone does not undo it.
The tests are `a_removal_spares_a_retired_run_that_has_been_used_since_its_checks` and `the_record_of_a_removal_does_not_count_if_it_arrives_after_an_extension`.
