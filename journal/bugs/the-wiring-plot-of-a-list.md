# `plot.wiring` failed for a matrix of weights

**How it showed.** It said "cannot read the list", of a file that was never written or was deleted since.

**Found by.** A tester of the Python package.

**Cause.** The fix for [the summaries of lists](summaries-of-lists.md) made the native side read them, and this caller did not write them out first.

**Fix.** It calls `Model._projections`, as the others do.

**Test.** `test_the_wiring_of_a_matrix_of_weights_is_drawn` in `tests/package/test_plot.py`.

**Cost.** None.
