# A mirror showed a run that had been overwritten

**How it showed.** After `--overwrite` on S3, a second `aws s3 sync` left a local copy that gave the old run's spikes, and `verify` called it sound.

**Found by.** A tester of the operator's tools.

**Cause.** That tool skips a download of the same size. So the copy held both runs whole, with the old first record, and that record decided between them.

**Fix.** Such a place has the very files of one in which [a backup was unpacked over a later run](an-old-backup-was-ignored.md), where the other run is meant. So no rule can choose, and readers and launches refuse a place with two runs of format 3
that each have a header and two more records. The message names both. `remove` and `--overwrite` still work.

**Test.** `a_mirror_that_holds_a_run_and_its_replacement_is_refused_and_can_be_replaced`.

**Cost.** A backup of format 3 that is unpacked over another run no longer counts by itself: two files have to be deleted first. The test of that case now demands the refusal, and that the backup counts after those deletions.

**Tried in vain.** Nothing. Headers of different sizes would cure that one tool, but not `cp -n`.

**Found later,** by a tester of this fix. It also refused a store in which an earlier release had extended such a backup. The run of the first record now counts if it was launched both before and after all launches of the other, and its last record is the newer file.
A run that stayed replaced shows neither. Dates of files would not do alone, since a copy may give them in any order. Otherwise the refusal says which run earlier releases took.
One mirror has those very files, and still gives the replaced run: the other run was made elsewhere between two launches of it, was moved into its place, and was copied with its dates by a tool that skipped the first record and deleted nothing.

`--overwrite` was refused beside a user's file, since that check read the header, and `sweep --overwrite` failed the run. A sweep now replaces such a store unless one of its runs may be the one that is asked for.
The tests are `a_run_that_has_outlived_the_one_that_it_was_copied_over_counts`, `so_it_can_among_other_files` and `runs_that_were_copied_over_each_other_are_overwritten_unless_one_may_be_the_right_one`. Only a mixed store costs more reads.
The two cases that no file tells apart are expected to fail, beside those tests.
No fix is possible for either. Each has the same names, bytes and dates as a store in which the other run is meant, so any rule fails one of the pair. The mirror could only be refused together with the extended backup, which earlier releases have written and which must stay readable.

**Since then** [a run log](replacing-could-lose-a-run.md) says which run is current. Those guesses are gone, with their tests and expected failures.
