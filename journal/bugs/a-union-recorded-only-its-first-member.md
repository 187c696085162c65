# A union recorded only its first member if the variables came from a generator

**How it showed.** `(A + B).record(name for name in names)` recorded only `A`, without a word.

**Found by.** A tester of the Python package.

**Cause.** Each member went through the names, and the first used the generator up.

**Fix.** The names are read once, before the members.

**Test.** `test_all_members_of_a_union_record_the_variables_of_a_generator` in `tests/package/test_parts.py`.

**Cost.** None.
