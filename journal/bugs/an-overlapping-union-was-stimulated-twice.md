# Neurons that were in a union twice got its stimulus twice

**How it showed.** `model.stimulate(E[:2] + E[1:], Current(100))` took neuron 1 to -62 mV, and the others to -66 mV.

**Found by.** A tester of the Python package.

**Cause.** `stimulate` added an entry for each member. The neurons of a union count once each, as they do for `connect` and `record`.

**Fix.** Members that overlap are joined first.

**Test.** `test_a_stimulus_reaches_each_neuron_of_a_union_once` in `tests/package/test_parts.py`.

**Cost.** A union with repeats takes no array.

**Found later.** At first an array was for the joined neurons, in the model's order. A tester of that fix found that `B + A + A[:1]` so gave `A` the numbers that `B + A` gives `B`. Such an array is now
refused (`test_an_array_is_refused_for_a_union_with_repeats`).
