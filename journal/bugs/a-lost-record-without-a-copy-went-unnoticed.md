# A lost last record without a copy went unnoticed

The guess from the date of the folder `log` has been deleted. [Readers now say how much of a run they have](../readers-say-what-they-lack.md).

**Found by** the author of [the copies](a-lost-record-needed-a-backup.md), which dba2d284 did not make.

**How it showed.** A run that had lost its last commit read as a shorter one. A store that had lost the record of a `restore` showed the run before it.

**Cause.** Nothing names a last record. The files that are ahead of the log were not taken for evidence, since those of a backup of a live run are ahead too.

**Fix.** Each case is refused when two signs agree.

- A commit: there is a later state, while the last one has been deleted. And the folder `log` has changed after all its files, which a copy's has not.
  `verify --repair` takes the run as far as it is left, and says so. So one that no release can compute can still be read.
- A restore: a retired run has been launched after the run log's last record, both by that launch's own clock and by its file's date. `ranvier restore` then chooses the run.

**Not taken.** The date of the folder `run-log` alone. Any write that meets a full disk moves it, and sound stores would then be refused.
A leader without a heartbeat or a farewell at first stood for a deleted state. That refused an older copy into which a paused leader had written.

**Test.** `test_a_run_whose_last_commit_is_lost_without_a_copy_is_not_read_as_a_shorter_one` and `evidence::a_launch_of_a_retired_run_shows_that_its_restore_is_lost`.

**Cost.** Opening an unfinished run in a directory takes one more listing. Opening a store of dba2d284 takes one more for each retired run, until its current run is confirmed.

**What is left.** A commit that has replaced no state. One that is lost on S3, or before the store was copied: such a store is in every file a backup of a live run, which has to be readable. And a restore after which nothing was launched, which leaves no other trace.

**Found later,** by a tester of this fix. `remove --retired` also changes the folder `log`, and a sound backup was then refused. So that sign no longer counts in a store from which a run has been deleted.
The test is `test_a_backup_of_a_live_run_is_read_after_its_retired_run_is_removed`.

A backup was likewise refused by `verify --repair` if an epoch began after `log-copies` had been copied. The manual now has that folder copied last, and the repair then finds all records.
Letting the repair drop such parts by itself would make a log that has really lost its epochs pass, so a backup in another order is still refused.

**Found later,** by the full CI. The tests of exports made an unfinished run by deleting records from a copy, which is just this loss, and failed whenever the copy had been slow. They now leave those records out of the copy.
