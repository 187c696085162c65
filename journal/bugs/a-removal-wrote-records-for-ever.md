# A removal wrote records for ever, and then deleted a run that had been extended

**Found by** an independent search of the operator's tools.

**How it showed.** A run was extended while the record of its removal was on its way. The removal then appended records until the disk was full, deleted the run, and exited with 0.

**Cause.** [An earlier fix](a-paused-removal-took-a-run-that-was-used-since.md) has readers disregard such a record. The removal is a reader too, so it found its record missing and wrote it again. And its way out of a full store did not look at the run again.

**Fix.** No record is written whose premise is void already. A removal that finds the store full repeats its checks before it deletes.

**Test.** `test_a_removal_spares_a_run_that_is_extended_while_its_record_is_on_its_way`.

**Cost.** Two more small reads for a removal.
