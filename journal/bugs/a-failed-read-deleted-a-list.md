# One failed read deleted the only copy of a list

**How it showed.** A model's list was a link to the store's copy. One EIO at a launch deleted that copy.

**Found by.** The audit of e943d4d.

**Cause.** A read that failed counted as damage. The check that the original is another file than the copy compared their paths as text.

**Fix.** The two are compared by device and inode. A file counts as damaged only if all its bytes can be read and it then fails a second check. A read that fails again is an error, and deletes nothing.
The same holds for the check after an upload, and for `verify`.

**Test.** `lists::failed_reads_do_not_cost_the_only_copy_of_a_list`.

**Cost.** A damaged copy is read three times in place of once.
