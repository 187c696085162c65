# A time left the grid in a conditional

**How it showed.** `(t if t < 1*second else 1*second) % (0.3*ms) == 0` held in 4 steps of 333.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** The result of a conditional had no margin for rounding. Nor had that of `sum`.

**Fix.** Both carry the margins of their operands.

**Test.** `test_a_time_stays_on_the_grid_through_a_condition_or_a_sum`.

**Cost.** None that we expect.
