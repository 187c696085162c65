# A full store refused the removal that would have made room

**How it showed.** Out of inodes, or over a bucket's quota, `remove` said "free some space" if a file of the user's lay beside the run.

**Found by.** A tester of the operator's tools.

**Cause.** It first wrote the marker that lets the next run begin among such files.

**Fix.** If that fails, the marker is written last.

**Test.** In `lost_log.rs`, as named below.

**Cost.** If such a removal is cut short, the next run needs another place, or the user's files must be moved.

**Found later,** by a tester of that fix. In a bucket that was still over its quota, the marker failed again, and `remove` and `prune` reported failure for a run that they had deleted.
That is no error now, which the same test checks. The place then lacked the marker, and no run could begin there. A marker needs room, so the removal now leaves the run's secret in its stead, until the next launch or removal.
The test is now `a_run_is_removed_from_a_store_that_takes_no_new_file_and_the_next_begins_once_there_is_room`. A copy that has never been launched has no secret, and that of format 1 or 2 has a name that any file could have.
Those still leave no sign, and `so_it_does_after_a_copy_that_has_no_run_log` is expected to fail.

`prune --older-than` also kept every run where no inode was left, since it reads the file system's clock from a new file. It now falls back on giving the log's folder a new date:
`a_file_system_with_no_inode_left_still_tells_a_runs_age`.
