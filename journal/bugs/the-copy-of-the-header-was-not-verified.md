# `verify` did not check the copy of the run header

**How it showed.** With the file in `headers/` damaged or deleted, `verify` called the store sound. That copy is all that keeps a run if a late deletion takes its first record.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** The copy was only read where the first record was missing.

**Fix.** `verify` compares the two, and `--repair` copies the first record again. A run that has not begun need not have its copy yet.

**Test.** `lost_log::a_copy_of_the_header_that_is_damaged_or_missing_is_found_and_made_anew`.

**Cost.** Two more reads. In the JSON of `verify`, `content` can now be `header_copy`.
