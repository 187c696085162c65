# A directory that was away ended a run, and one that was deleted hung a launch

**How it showed.** A run whose file system was unmounted for a moment, or whose directory was moved away and back, ended and said that it was gone. Before format 3 it had waited.
A launch whose directory was deleted before it had created its run waited for ever. And one that met a folder which had just been removed said "unsupported; check the path and your rights".

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** "Not found" was taken to mean that the run had been removed, wherever on the path it arose. A write, on the other hand, took it for a passing error, or for a file system that takes no new names.

**Fix.** The directory remembers the device on which it last saw its root. While the path leads to another, and no `log` is there, every call fails for the moment. So nothing is written to a bare mount point either, where the next mount
would hide it. A launch gives a root that is missing from the right device 8 s to come back. After that its run is gone, and a write fails for good. A launch that ends with any error looks whether its run is gone, and says that instead.

**Test.** The first two in `crates/store/tests/store/absence.rs`, and `overwriting::a_launch_whose_store_is_deleted_says_that_its_run_is_gone`.

**Cost.** One `fstat` for each call on a directory. A launch whose directory is moved or deleted ends up to 8 s later, unless a new one is made in that place.

**Found later.** A store that was deleted with the link that led to its file system looked unmounted, so its launch and followers waited for ever. The directory now also remembers its path without links.
If that is on the same device as before and has no run, the store is gone (`absence::a_store_that_is_deleted_with_the_link_to_its_file_system_is_gone`). If only the link is gone, the store is waited for, as one that is away.
And Python opened the store anew for each call, so `Run.follow` remembered no device, and said that the run was gone. It now keeps a directory's handle (`test_a_follower_waits_for_a_file_system_that_is_unmounted`).

**What is left.** Some limit has to stay. Until it comes back, a directory that is moved for a while is just like one that is moved for good, and for that one a launch must end and say so.
Keeping the directory open would follow it to its new name. But then a run would go on writing to what its user has set aside, and its file system could not be unmounted. Ending loses nothing that was committed, and the same command resumes.
