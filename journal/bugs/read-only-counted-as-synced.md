# A folder that could not be synced counted as durable

**How it showed.** With every `fsync` answering EROFS, as on a file system that has given up after an error, a run reported its windows as committed.

**Found by.** The audit of e943d4d.

**Cause.** One function synced folders for readers and for writers. It excused EROFS, since a reader may have the store on a read-only mount.

**Fix.** A write fails if its folder cannot be synced. So does making another's record durable, in a process that has written to the store itself, for which the mount cannot
have been read-only. Only a mere reader excuses EROFS, and so does the folder above a root that was there already, which may be another mount.

**Test.** `a_writer_does_not_take_a_folder_for_synced_that_has_turned_read_only`, and `a_store_may_be_a_mount_in_a_read_only_folder` for the border.

**Cost.** None.

**Found later.** A mere reader took a file system that had given up for a read-only mount, and could show a commit that the disk never got. It now excuses EROFS only if the mount says that it is read-only, and is none of ext4, Btrfs, F2FS and OCFS2,
which turn so after an error. `a_reader_does_not_believe_a_file_system_that_has_given_up` shows it. The older test of the excuse pinned the bug, by refusing a sync on a mount that was not read-only, and now makes such a mount.
The cost is that a store on a failed file system must be copied elsewhere to be read.
