# A repair ruined a backup that had been put back

**How it showed.** While `verify --repair` was simulating, the store was replaced by its backup, and that was run on to as many records. The repair then appended a record about a window that this log did not have, and nothing could read the log after that.
A repair that had been paused also collected committed parts of such a copy.

**Found by.** A tester of the operator's tools.

**Cause.** Only a launch [remembered its last record](a-paused-launch-damaged-a-backup.md). A repair asked only whether there was one of that number.

**Fix.** A repair gets the same landmark. It takes that first and then compares the log with the one that it has verified, so a swap in between is noticed too.

**Test.** `replacing::a_repair_leaves_alone_a_backup_that_has_been_extended` and `overwriting::a_paused_repair_deletes_nothing_of_a_backup_that_has_gone_another_way`.

**Cost.** A repair reads the log once more, and one record before each write and deletion.
