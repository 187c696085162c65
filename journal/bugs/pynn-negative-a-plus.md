# PyNN's negative A_plus was taken for 0

**How it showed.** Anti-Hebbian learning was dropped without a word.

**Found by.** The audit of e943d4d.

**Cause.** The rate was raised to a tiny positive number, so that the depression could be a multiple of it.

**Fix.** A negative `A_plus` or `A_minus` is refused. The engine's rule takes no negative rate: it bounds potentiation only above, so a weight could change
its sign.

**Test.** `test_a_negative_rate_of_learning_is_refused` in `tests/pynn/test_projections.py`.

**Cost.** NEST runs such a script, and Ranvier does not.
