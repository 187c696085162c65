# Neurons that were in a union twice got its stimulus twice

**How it showed.** `model.stimulate(E[:2] + E[1:], Current(100))` took neuron 1 to -62 mV, and the others to -66 mV.

**Found by.** A tester of the Python package.

**Cause.** `stimulate` added an entry for each member. The neurons of a union count once each, as they do for `connect` and `record`.

**Fix.** Members that overlap are joined first. An array is then for the joined neurons, in the model's order, and one of another length is refused.

**Test.** `test_a_stimulus_reaches_each_neuron_of_a_union_once` in `tests/package/test_parts.py`.

**Cost.** None.
