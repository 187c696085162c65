# A union recorded only its first member if the variables came from a generator

**How it showed.** `(A + B).record(name for name in names)` recorded only `A`, without a word.

**Found by.** A tester of the Python package.

**Cause.** Each member went through the names, and the first used the generator up.

**Fix.** The names are read once, before the members.

**Test.** `test_all_members_of_a_union_record_the_variables_of_a_generator` in `tests/package/test_parts.py`.

**Cost.** None.

**Found later,** by the author of another fix. A `Schedule` made of iterators, such as `map(float, times)`, gave its current to the first member of a union, or at its first use, and no current after that.
`record` and `get_data` of PyNN's `Assembly` used their variables up too, and so did `record(..., to_file=)`. `values.reusable` now lists an iterator in those calls, in `set`, and whenever a piece of a model is made
(`test_an_iterator_in_a_stimulus_reaches_each_member_and_each_use` in the same file, and `test_variables_that_can_be_iterated_only_once_are_recorded_and_written` in `tests/pynn/test_recording.py`).
