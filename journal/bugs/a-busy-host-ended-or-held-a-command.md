# A busy host ended a machine, or kept a command from ending

**How it showed.** A rank that was refused one thread ended its machine. And a command that had failed waited for ever if nobody read its stderr.

**Found by.** An independent reading of the promises, with a case for each.

**Cause.** A refused thread counted as a fault that trying again cannot cure. The last error was written directly.

**Fix.** Such a rank counts as lost, so its machine starts the ranks afresh, up to six times without a commit. The last error waits 20 s for its reader.
An MPI job with a blocked stderr was not looked at.

**Test.** `a_machine_outlasts_a_passing_shortage_of_threads` and `a_command_that_fails_ends_although_nobody_reads_its_stderr`.

**Cost.** A reader that leaves a pipe full for 20 s misses the error.
