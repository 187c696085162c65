# Passing errors in reading a connection list ended a launch

**How it showed.** Two stale handles in a row ended the launch. With a success between them, it could take a sound copy for damaged, and delete it.

**Found by.** An independent search of the operator's tools.

**Cause.** Every error in reading a list counted as lasting. The second look at a copy opened it by its name again.

**Fix.** The errors of a file server that is away are waited for. The second look goes through the file that has just been read whole. The test shows only the first.

**Test.** `test_a_launch_outlasts_failed_reads_of_its_list`.
