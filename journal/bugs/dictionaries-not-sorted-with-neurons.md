# A schedule that was spelt as a dictionary went to the wrong neurons

**How it showed.** `stimulate(cells[[2, 0]], Current({"times": [0], "values": [[200, 0]]}))` gave the current to neuron 0.

**Found by.** The audit of e943d4d.

**Cause.** The neurons were sorted, but `share_of` took a dictionary for one number, and so did not sort the arrays in it.

**Fix.** `share_of` goes into dictionaries, and treats the classes as dictionaries too. That also mends sines and noises, and unions.

**Test.** `test_arrays_that_are_spelt_as_in_a_file_follow_the_order_of_the_chosen_neurons` in `tests/package/test_parts.py`.

**Cost.** None.
