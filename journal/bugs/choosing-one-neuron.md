# Choosing one neuron took memory for all

**How it showed.** `E[5]` took 8 bytes for each neuron of E.

**Found by.** The audit of e943d4d.

**Cause.** `_indices.chosen` indexed `np.arange(len(neurons))`.

**Fix.** It checks the indices' range, and uses them as they are.

**Test.** `test_choosing_one_neuron_takes_no_memory_for_the_others` in `tests/package/test_parts.py`.

**Cost.** None.
