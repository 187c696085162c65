# A directory that was away ended a run, and one that was deleted hung a launch

**How it showed.** A run whose file system was unmounted for a moment, or whose directory was moved away and back, ended and said that it was gone. Before format 3 it had waited.
A launch whose directory was deleted before it had created its run waited for ever. And one that met a folder which had just been removed said "unsupported; check the path and your rights".

**Cause.** "Not found" was taken to mean that the run had been removed, wherever on the path it arose. A write, on the other hand, took it for a passing error, or for a file system that takes no new names.

**Fix.** The directory remembers the device on which it last saw its root. While the path leads to another, and no `log` is there, every call fails for the moment. So nothing is written to a bare mount point either, where the next mount
would hide it. A launch gives a root that is missing from the right device 8 s to come back. After that its run is gone, and a write fails for good. A launch that ends with any error looks whether its run is gone, and says that instead.

**Test.** The first two in `crates/store/tests/store/absence.rs`, and `overwriting::a_launch_whose_store_is_deleted_says_that_its_run_is_gone`.

**Cost.** One `fstat` for each call on a directory. A launch whose directory is moved or deleted ends up to 8 s later, unless a new one is made in that place.

**What is left.** A store that is deleted with the link that led to its file system looks unmounted, so its launch and followers wait for ever.
And Python opens the store anew for each call, so `Run.follow` remembers no device, and still says that the run is gone. Both are in `tests/known_issues/test_absent_stores.py`.
