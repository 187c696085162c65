# A variable that was set after a pilot overrode the initial value that a sweep varied

**How it showed.** `V_m` was drawn. After a `Simulation` and `E[:3].set(V_m=-58)`, those neurons began at -58 in each row of a sweep over `initial.V_m`.

**Found by.** A tester of the Python package.

**Cause.** Such values stay assignments at time 0, and the command applied the override beneath them. Only `Model.set` knows that an initial value replaces them.

**Fix.** If variables wait and a point has an initial value, `Model.set` makes each point's model.

**Test.** `test_the_initial_value_that_is_swept_replaces_a_variable_that_was_set_after_a_pilot` in `tests/package/test_sweeps.py`.

**Cost.** In such a sweep a point that is invalid is refused at the start, where its row used to fail.

**Found later.** A tester of the fix showed that an empty point switched it off. Each point is now judged alone. In a model file or a run, such values are assignments like those that a user writes and means, so they stay. That is a known issue.
