# A paused launch damaged a backup that was put in the place of its store

**How it showed.** A launch was paused, its store was replaced by an older copy, and the launch woke. It appended beyond the end of the copy's log, which nothing could read after that.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** A copy has the identity of its original, so the launch took it for its own run.

**Fix.** In a directory, a launch remembers the last record that it has made durable, and writes and deletes only below a root that has that record. On any store, a writer that finds the record before its own missing deletes its own again and ends,
and a collection deletes nothing unless the last record of its log is there.

**Test.** `absence::a_launch_writes_nothing_to_a_backup_that_has_replaced_its_directory` and `replacing::a_paused_leader_leaves_alone_an_older_copy_of_its_run`.

**Cost.** One more small read for each record, beside the others, and one before each collection that deletes something. In a directory, two more `openat` for each write and deletion.

**Found later.** On S3 parts were written unchecked, and anywhere a copy whose log had grown as long as that of the paused launch passed for the original. The launch then replaced committed parts by its own.
Now a launch remembers the first bytes of its last record, which hold a checksum of its writer's id, and compares them before each write and deletion, and before it believes a later record. On S3 that is no single step,
so a part is first offered only if absent, and the record is read again before it replaces anything. The tests are `replacing::a_paused_launch_leaves_alone_a_backup_that_has_been_extended` and its twin on Ceph.
On S3 this costs one small read before each part, record and deletion, and two whenever a machine finds new records.

A request to S3 that had passed its check [still arrived](a-late-request-damaged-a-backup.md).
