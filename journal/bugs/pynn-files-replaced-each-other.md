# What PyNN recorded to one file replaced what was recorded to it before

**How it showed.** The file of an assembly had only its last population. So it was with any two calls of `record` that named one file. A `Path` or one of
Neo's writers as `to_file` gave no file at all.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** `end()` wrote the file anew for each population and each call. PyNN takes only a string for a file, and passes over anything else.

**Fix.** `Files` in `pynn/files.py` collects the cells and variables of each file, however its name is spelt, and writes it once.

**Test.** `test_each_file_that_end_writes_has_all_that_was_recorded_to_it` in `tests/pynn/test_recording.py`.

**Cost.** None.
