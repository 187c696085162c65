# A paused launch damaged a backup that was put in the place of its store

**How it showed.** A launch was paused, its store was replaced by an older copy, and the launch woke. It appended beyond the end of the copy's log, which nothing could read after that.

**Cause.** A copy has the identity of its original, so the launch took it for its own run.

**Fix.** In a directory, a launch remembers the last record that it has made durable, and writes and deletes only below a root that has that record. On any store, a writer that finds the record before its own missing deletes its own again and ends,
and a collection deletes nothing unless the last record of its log is there.

**Test.** `absence::a_launch_writes_nothing_to_a_backup_that_has_replaced_its_directory` and `replacing::a_paused_leader_leaves_alone_an_older_copy_of_its_run`.

**Cost.** One more small read for each record, beside the others, and one before each collection that deletes something. In a directory, two more `openat` for each write and deletion.

**What is left.** On S3 no check and write are one step, and parts are written unchecked. Those of an epoch that the copy lacks make it look as if it had lost the end of its log. The message names the folders to delete.
A copy whose log has grown past that of the paused launch by the time it wakes is not told from the original at all.
