# `rv.sweep` said nothing when it could not write its table

**How it showed.** In a container, a second sweep through root's link left the first one's `results.csv`, and returned its own rows without a word.

**Found by.** A tester of the fix for links in containers.

**Cause.** Python took any printed table for success, since failed runs also give the exit code 1.

**Fix.** Any other error of the command is raised.

**Test.** `test_a_table_that_cannot_be_written_is_an_error` in `tests/package/test_sweeps.py`.

**Cost.** None. The runs are kept.
