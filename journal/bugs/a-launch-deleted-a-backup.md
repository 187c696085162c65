# A backup that was put back after a removal was invisible, and the next launch deleted it

**How it showed.** A store held a report beside its run. After `remove` and unpacking a backup, `status` found no run. A launch began at 0, and deleted the backup's files.

**Found by.** An independent search of the operator's tools.

**Cause.** Beside other files the run log stays, and it called the run deleted for ever. Any collection deleted the files of such a run.

**Fix.** A removal deletes the headers first, and then records that. A run that has a header after that has come back, and counts like any other that the run log does not name. The earlier release's records
lack that field, so what they call deleted comes back too. Launches and repairs collect only drafts that never began.

**Test.** `keeping::a_backup_that_is_put_back_after_a_removal_counts_again` and `so_does_a_retired_run`.

**Cost.** One more record for each removal, and a listing of the headers before each 32 deletions.

**Rejected.** Writing that record at the end of the removal. Whoever interrupts a mistaken `remove` is the likeliest to unpack a backup next.

**What is left.** If a removal is killed between its two records, a backup that is unpacked over its rest stays invisible. No launch deletes it.
