# A variable named `x` replaced the position in a data frame

**How it showed.** A neuron at (5, 7) had a `y` of 7 and an `x` of 0.01.

**Found by.** The audit of e943d4d.

**Cause.** `Samples.to_dataframe` assigned the variable's column over any other of that name.

**Fix.** If the name is taken, the column is called `value`, as in a Parquet export.

**Test.** `test_a_variable_named_x_does_not_take_the_column_of_a_position` in `tests/package/test_space.py`.

**Cost.** None.
