# Of a list's two columns with one name, the last was read

**How it showed.** A Parquet list with two columns `weight`, as a join in Arrow leaves them, gave the weights of the second without a word.

**Found by.** A tester of the Python package.

**Cause.** The reader noted where each name is, and a later column replaced the note of an earlier one.

**Fix.** Such a file is refused when it enters a model. Ranks still read the copy that an older store holds.

**Test.** `test_a_list_with_two_columns_of_weights_is_refused` in `tests/package/test_lists.py`.

**Cost.** None.
