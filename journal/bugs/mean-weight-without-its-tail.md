# The mean weight left out a long tail

**How it showed.** The report and `connectivity()` gave 5.57 for lognormal weights whose mean was 7.39, and 31 for 90.

**Found by.** A tester of the Python package.

**Cause.** They took the planner's estimate, which is the mean of 32 quantiles. A formula was evaluated only with that mean, which is also wrong for `exp(draw)`.

**Fix.** `Value::mean` sums over shares that get narrower towards the ends, as the check of formulas did already. A formula's mean adds what the spread of its draw gains for 32 typical connections.

**Test.** `test_the_mean_weight_counts_a_long_tail` in `tests/package/test_model.py`.

**Cost.** About 400 quantiles for each such projection. No synapse changes.
