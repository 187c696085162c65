# A follower waited for ever in an older backup

**How it showed.** A follower had come to the end of an epoch, and waited for a longer launch. If an older backup was then put in the run's place, it neither ended nor said anything.

**Found by.** A reviewer of [another fix](a-reader-spliced-a-backup.md), by reading.

**Cause.** A reader compares its log with the store's while it waits for a window. At an epoch's end `is_over` does the waiting, and took the backup for a run that was not finished.

**Fix.** `is_over` confirms the follower's last record too.

**Test.** `following::it_does_not_wait_in_a_backup_that_is_shorter`.

**Cost.** One read for each look.

**Tried in vain.** Nothing.
