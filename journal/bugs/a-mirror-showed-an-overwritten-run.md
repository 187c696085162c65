# A mirror showed a run that had been overwritten

**How it showed.** After `--overwrite` on S3, a second `aws s3 sync` left a local copy that gave the old run's spikes, and `verify` called it sound.

**Found by.** A tester of the operator's tools.

**Cause.** That tool skips a download of the same size. So the copy held both runs whole, with the old first record, and that record decided between them.

**Fix.** Such a place has the very files of one in which [a backup was unpacked over a later run](an-old-backup-was-ignored.md), where the other run is meant. So no rule can choose, and readers and launches refuse a place with two runs of format 3
that each have a header and two more records. The message names both. `remove` and `--overwrite` still work.

**Test.** `a_mirror_that_holds_a_run_and_its_replacement_is_refused_and_can_be_replaced`.

**Cost.** A backup of format 3 that is unpacked over another run no longer counts by itself: two files have to be deleted first. The test of that case now demands the refusal, and that the backup counts after those deletions.

**Tried in vain.** Nothing. Headers of different sizes would cure that one tool, but not `cp -n`.
