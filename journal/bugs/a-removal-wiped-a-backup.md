# A removal wiped a backup that had been put back

**How it showed.** `remove` had deleted the headers, so the place seemed empty, and a backup was moved there. The removal went on to delete that backup's records and parts. `verify` then found all of its 0 windows sound.

**Found by.** A tester of the operator's tools.

**Cause.** A copy has the names of its original, and each deletion looked the store's path up anew.

**Fix.** A removal opens the directory once, and deletes only below that one. On any store it looks before each 32 deletions whether both headers are back, and then stops with an error.

**Test.** `overwriting::a_paused_removal_deletes_nothing_of_a_backup` and `replacing::a_paused_removal_stops_when_its_run_is_put_back`.

**Cost.** One small read for each 32 objects.

**What is left.** On S3, or in a directory that is filled file by file, a removal still takes what is put back before the headers are, and up to 32 objects after that.
