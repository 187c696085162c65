# A run that had lost its last launch read as finished

**How it showed.** A run of 10 ms was extended to 20, and lost all records of that launch with their copies. `status` said `finished`, and readers gave 10 ms without a word.

**Found by.** An independent test of the operator's tools. It was then listed as a limit.

**Cause.** Only `verify` and a launch compared the log with the parts.

**Fix.** Whoever opens a log that ends with a finished launch also lists `state/`. A launch that has committed anything has a folder there. If the run has parts in that of a later epoch, and the log has not grown, the summary is not finished.
So all readers warn, `status` and `list` say `stopped`, and a fork has to name its time. They still give the earlier results, which are right.

**Rejected.** Failing instead: a backup of a live script looks the same, and has to open. A check in each reader: there are eleven.

**Test.** `test_readers_notice_that_a_run_has_lost_its_last_launch`.

**Cost.** One short listing, beside calls that were made anyway. A second round follows only if the store has folders of later epochs, as those of a retired run can be. The machines of a launch do not make it.

**What is left.** A launch that has lost its parts too leaves no trace.
