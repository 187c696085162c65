# A `connect` that draws nothing shifted the script's random numbers

**How it showed.** After `connect()` among 142 neurons, `np.random.rand` gave other numbers than under Brian. With 141 it did not.

**Found by.** Two independent searches.

**Cause.** Each rule took a stream from NumPy's generator.

**Fix.** Rules that draw nothing take none.

**Test.** `test_a_rule_that_draws_nothing_leaves_the_scripts_random_numbers_alone` in `tests/brian/test_rules.py`.

**Cost.** None.
