# A removal wiped a backup that had been put back

**How it showed.** `remove` had deleted the headers, so the place seemed empty, and a backup was moved there. The removal went on to delete that backup's records and parts. `verify` then found all of its 0 windows sound.

**Found by.** A tester of the operator's tools.

**Cause.** A copy has the names of its original, and each deletion looked the store's path up anew.

**Fix.** A removal opens the directory once, and deletes only below that one. On any store it looks before each 32 deletions whether both headers are back, and then stops with an error.

**Test.** `overwriting::a_paused_removal_deletes_nothing_of_a_backup` and `replacing::a_paused_removal_stops_when_its_run_is_put_back`.

**Cost.** One small read for each 32 objects.

**Found later,** by a tester of that fix. The removal that stopped left its mark in the restored run. If that later lost its headers, it passed for removed, and the next launch deleted it.
The second test had shown the mark and had been loosened; it is strict again. Now the removal takes its mark down, and a launch or a repair deletes one that a killed removal has left:
`the_mark_of_an_old_removal_does_not_make_a_run_pass_for_removed`. That costs a launch a few small reads. On S3 it gives them 2 s, so on a very slow one the mark waits for a repair.

**What is left.** On S3, or in a directory that is filled file by file, a removal still takes what is put back before the headers are, and up to 32 objects after that.
No fix is possible for that. `rsync`, `cp -n` and `aws s3 sync` skip a file that is still there, so the removal then deletes the very object that it listed, and nothing in the store shows that a restore has begun.
`so_does_a_removal_that_is_at_work_while_the_files_are_put_back_one_by_one` is expected to fail.
