# PyNN's `rng_seeds_seed` was dropped

**How it showed.** All repetitions of a script that gave the seed by one of NEST's older names were the same.

**Found by.** The audit of e943d4d.

**Cause.** `setup` ignores the options of other backends, as PyNN asks, and knew only `rng_seed`.

**Fix.** It also takes `rng_seeds_seed`, the first of `rng_seeds`, `grng_seed` and `native_rng_baseseed`.

**Test.** `test_each_of_nests_names_for_the_seed_counts` in `tests/pynn/test_repetitions.py`.

**Cost.** None.
