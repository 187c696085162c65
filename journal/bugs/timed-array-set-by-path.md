# A `TimedArray` that was set by path fell to 0 after its last sample

**How it showed.** A neuron ended at -70.0 mV, where the same array in a `Current` gave -62.1.

**Found by.** The audit of e943d4d.

**Cause.** Only `Current`, `Poisson` and the sources turned the array into a schedule. Elsewhere it was spelt as samples, which end.

**Fix.** `with_signals` does so for every rate and amplitude in what `Model.set`, `Model.from_dict` and `sweep` are given, except for the functions of
one's own equations.

**Test.** `test_a_timed_array_keeps_its_last_value_wherever_it_is_given` in `tests/package/test_units.py`.

**Cost.** None.
