# A run with a torn first record could not be removed

**How it showed.** `remove` said that there was no run and ended with 0, while `--overwrite` was refused for the damaged run that was there.

**Found by.** The audit of e943d4d.

**Cause.** Only a sound first record showed that the files in a place were a run's.

**Fix.** A run of format 3 is known by the copy of its header. For an older one, a sound second record now counts as well. A first record that never was one still costs no file.

**Test.** `overwriting::a_run_whose_first_record_is_torn_is_removed`.

**Cost.** None.
