# The trials of a Brian script all got the same noise

**How it showed.** Four trials in a forked pool gave 131 spikes each, where Brian's C++ mode gave 120 to 136. So did trials that began with `np.random.seed(7)`.

**Found by.** Two independent searches.

**Cause.** All keys came from NumPy's global generator, which forked workers share. The C++ mode has a generator of its own, which it seeds anew for each program.

**Fix.** `_random.py` gives a script for the C++ mode such a generator, and `reinit` resets `dt` as that mode does. In any mode, a worker that has set no seed mixes its identity into its noise.

**Test.** `test_a_script_for_the_cpp_mode_has_numbers_apart_from_numpys` and `test_workers_without_a_seed_get_their_own_noise_and_stores` in `tests/brian/test_options.py`.

**Cost.** A seeded script for the C++ mode draws other numbers than before, and its `seed` no longer seeds NumPy.
