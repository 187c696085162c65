# A full store forgot that it had been one

**Found by** a test of removals on a full disk.

**How it showed.** A run without a run log was removed from a store that stayed full, beside other files. No new run began there.

**Cause.** Only a name in `run-log` lets a run begin among other files, and the removal's record had found no room.

**Fix.** The removal then leaves an empty file there, which takes no block and has the name of an unfinished record.

**Test.** `so_it_does_after_a_copy_that_has_no_run_log`.

**Cost.** None.
