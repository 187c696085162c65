# A union recorded an iterator of variables for its first member only

**How it showed.** `(A + B).record(name for name in names)` recorded nothing of `B`, without a word.

**Found by.** A tester of the Python package.

**Cause.** The argument was iterated once for each member. So it was in `record` and `get_data` of PyNN's `Assembly`, and PyNN's `record(..., to_file=)` found it empty when it came to the file.
A sibling was worse: a `Schedule` made of iterators, such as `map(float, times)`, gave its current to the first member of a union, or at its first use, and no current after that.

**Fix.** `values.reusable` lists an iterator first: in those calls, in `set`, and whenever a piece of a model is made.

**Test.** `test_a_union_records_variables_that_can_be_iterated_only_once` and the test after it in `tests/package/test_parts.py`, and `test_variables_that_can_be_iterated_only_once_are_recorded_and_written` in `tests/pynn/test_recording.py`.

**Cost.** None.
