# PyNN's expressions and SONATA's weight functions depended on the CPU

**How it showed.** A weight such as `np.exp(-d / 70)` had other last bits with AVX-512 than without, so a script did not resume its store on another kind of node. The
order of the rows of a `FromFileConnector`, and with it what was drawn for them, followed an unstable sort that NumPy also chooses by the CPU.

**Found by.** Reading, after an independent search had shown the same for scripts for NEST.

**Cause.** NumPy chooses its loops by the CPU, and they round differently.

**Fix.** Such functions get arguments of a subclass, which takes NumPy's inexact functions to the engine's. A file is read as a list.

**What else was tried.** Rounding the results to fewer bits only makes a difference rarer. Subclasses of `np.int64` with further bases crashed NumPy 2.4, so single
numbers derive from Python's own. What a script computes without these arguments cannot be reached.
At first they took their operators from `NDArrayOperatorsMixin`, with which `[1.0] * i` multiplied the list's item and did not repeat it. They now pass them on to NumPy's numbers.

**Test.** `tests/pynn/test_portable.py`, and `test_a_weight_function_gives_the_same_bits_on_any_cpu` in `tests/package/test_sonata_files.py`.

**Cost.** Such values change in their last bit, so these scripts do not resume their earlier stores.

**What else went wrong.** The fix gave a projection's space a lambda, so that neither could be pickled. An independent trial of the fix found that: `test_a_projection_can_be_pickled_with_its_space`.
