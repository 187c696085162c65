# SONATA and PyNN rounded some delays at a half step up, and NEST down

**How it showed.** With a step of 0.01 ms and a delay of 1.005, a target fired a step later than in PointNet.

**Found by.** An independent test of the fronts against NEST, its PyNN backend and PointNet. PyNN's case turned up in the search for its kind.

**Cause.** Only `ranvier.nest` had NEST's arithmetic.

**Fix.** All three fronts round by `delay_steps`. A circuit keeps its other delays as they are spelt, so its lists keep their digests.

**Test.** `test_a_delay_halfway_between_two_steps_is_rounded_as_in_nest` in `tests/package/test_sonata_files.py`, and `a_delay_at_a_half_step` in `tests/pynn/test_differences.py`.

**Cost.** None.
