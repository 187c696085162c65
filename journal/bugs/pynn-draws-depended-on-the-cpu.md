# PyNN's draws depended on the CPU

**How it showed.** A `NumpyRNG`'s normal, lognormal, exponential, gamma and von Mises draws had other last bits on a CPU without FMA, so a script did not resume its store there.
A recorded `NoisyCurrentSource` drew by `Generator.normal`, which NumPy may change in any version.

**Found by.** Reading, during the fix of PyNN's functions.

**Cause.** `RandomState` takes `log`, `exp`, `pow` and `cos` from the C library, which chooses them by the CPU.

**Fix.** `pynn/generators.py` makes the same values from the same uniform draws with the engine's functions. They are still those of NEST's backend, but for last bits.
Poisson and binomial draws stay NumPy's. They are whole numbers, which a last bit changes only where a uniform draw falls on it.

**What else was tried.** Leaving the second of each pair of normal draws in NumPy's own state would take a `set_state` in each call. It is kept beside it, so NumPy's methods that PyNN does not name, such as `chisquare`, do not use it up.

**What cannot be fixed.** `math.exp(d)` asks its argument only for a C double, and `np.asarray(d)` only for its buffer. Neither calls anything of the argument's that could take the computation over, and a result does not tell how it was computed.
Rounding results to fewer bits only moves the values that differ to the edges of the rounding. So such numbers are the script's input, like those of a file, and a store refuses them if they differ.

**Test.** `test_draws_are_the_same_on_a_cpu_without_fma` and `test_a_generator_draws_numpys_numbers` in `tests/pynn/test_portable.py`.

**Cost.** Gamma and von Mises values are drawn one by one in Python, a gamma value in 13 µs where NumPy takes 0.03. A call for a single normal value takes 23 µs, and took 4.5 (one measurement, on a loaded machine).
What a script draws before `setup` is portable even for a store of numerics 7, which may then refuse it.
