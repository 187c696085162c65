# A paused removal took a run that had been used since

**Found by** an independent search of the operator's tools.

**How it showed.** `prune --delete` was paused after its last check. The run was extended and given a note. `prune` went on, and deleted it.

**Cause.** After the checks, only the run log was compared.

**Fix.** Before its checks, a removal notes each run's records, heartbeats and note. It compares them before its record, and again after it, when any launch would learn that the run is gone. If they have grown, it takes the record back and deletes nothing.

**Test.** `a_removal_spares_a_run_that_has_been_used_since_its_checks`.

**Cost.** About fifteen more small calls for each removal.
