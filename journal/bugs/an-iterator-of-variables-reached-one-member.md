# A union recorded an iterator of variables for its first member only

**How it showed.** `(A + B).record(name for name in names)` recorded nothing of `B`, without a word.

**Found by.** A tester of the Python package.

**Cause.** The argument was iterated once for each member. So it was in `record` and `get_data` of PyNN's `Assembly`, and PyNN's `record(..., to_file=)` found it empty when it came to the file.

**Fix.** It is listed first. The package's other arguments that take populations, variables, seeds or points were read for this, and each is iterated once.

**Test.** `test_a_union_records_variables_that_can_be_iterated_only_once` in `tests/package/test_parts.py`, and `test_variables_that_can_be_iterated_only_once_are_recorded_and_written` in `tests/pynn/test_recording.py`.

**Cost.** None.
