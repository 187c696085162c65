# A full store refused the removal that would have made room

**How it showed.** Out of inodes, or over a bucket's quota, `remove` said "free some space" if a file of the user's lay beside the run.

**Found by.** A tester of the operator's tools.

**Cause.** It first wrote the marker that lets the next run begin among such files.

**Fix.** If that fails, the marker is written last.

**Test.** `a_run_is_removed_from_a_store_that_takes_no_new_file`.

**Cost.** If such a removal is cut short, the next run needs another place, or the user's files must be moved.
