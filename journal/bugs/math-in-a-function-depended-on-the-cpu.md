# `math`, copies and matrix products in a script's function depended on the CPU

**How it showed.** `i_offset=lambda i: np.vectorize(math.exp)(-i / 9000)` had other last bits without FMA, so its store refused the script there.

**Found by.** Reading, during [the fix of the draws](pynn-draws-depended-on-the-cpu.md), which took it for impossible.

**Cause.** Only the function's arguments were portable, and `math` and `np.array` ask nothing of those.

**Fix.** What the function calls them by can be changed. While it runs, its global and enclosed variables for `math`, NumPy and their inexact functions hold stand-ins, as do those of the script's functions that it names. Products of vectors and matrices are summed in a fixed order, without BLAS. SONATA's weight functions get the same.

**What else was tried.** Patching `math` and `numpy` themselves was rejected, since every installed package would get portable arrays. So was letting any store take values that differ in their last bits, since people perturb a network by one bit on purpose.

**What is left.** Other packages, `**` of two plain floats, and all that a script computes outside such functions.

**Test.** `test_draws_and_functions_are_the_same_on_a_cpu_without_fma` and `test_functions_of_the_index_and_of_the_distance` in `tests/pynn/test_portable.py`.

**Cost.** A call of a function takes 16 µs, and each `math.exp` in it 6 µs (one measurement, on a loaded machine). Its result is a NumPy float.
