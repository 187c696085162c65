# The name of an export was not synced

**How it showed.** A trace of its system calls showed that an export which was reported as written could be only a hidden draft after a power cut.

**Found by.** The audit of e943d4d.

**Cause.** `AtomicFile::publish` synced the file and renamed it, but did not sync the folder.

**Fix.** It syncs the folder. That serves `export`, `report`, `weights --out` and a sweep's table, which had a writer of its own with the same fault. A folder that may be written but not read cannot be opened, so there everything is synced.

**Test.** `exports::the_name_of_a_file_is_synced`.

**Cost.** One more sync for each file.
