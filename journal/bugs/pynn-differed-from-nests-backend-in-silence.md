# PyNN differed from NEST's backend with no warning

**How it showed.** The manual listed 13 faults of that backend, and the call said nothing. Four more were in no list: arrays of weights between assemblies whose populations are out of order, a cell's `set_initial_value`, the first row after `get_data(clear=True)`, and spikes from before `record(None)`.

**Found by.** A reading of the project's own records for differences that were only described. The four come from an independent test of the fronts.

**Cause.** They had been closed by describing them.

**Fix.** Ranvier keeps PyNN's definitions, and each call gives a `DifferenceWarning`. [The entry on that](../where-the-other-simulator-errs.md) also has the suspicions that proved wrong.

**Test.** `test_a_difference_is_pointed_out_at_its_call` in `tests/pynn/test_differences.py` shows for each row that the backends differ.

**Cost.** Common scripts get a warning or two.
