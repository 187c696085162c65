# A sweep's `measure` replaced the column of a parameter

**How it showed.** With `vary={"rate": ...}` and a `measure` that returned a `"rate"`, the table had the measured rates in the place of the swept ones.

**Found by.** A tester of the Python package.

**Cause.** The measured columns were merged into each row without a look at their names.

**Fix.** The name of a parameter is refused. The runs are kept, so the call with another name computes nothing again.

**Test.** `test_a_measure_does_not_replace_the_column_of_a_parameter` in `tests/package/test_sweeps.py`.

**Cost.** None.

**Found later.** A tester of that fix found that `seed` and `trial` could still be replaced. They count as parameters now, and a column that is given its own value again is let through.
