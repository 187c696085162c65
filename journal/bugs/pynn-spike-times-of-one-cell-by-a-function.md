# A function could not give the spike times of a PyNN population of one cell

**How it showed.** `Population(1, SpikeSourceArray(spike_times=lambda i: Sequence(...)))` raised an `IndexError`.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** For one cell, PyNN evaluates the function to an array without a dimension.

**Fix.** It is given one.

**Test.** The last case of `test_times_that_were_computed_in_single_precision_fall_on_their_steps` in `tests/pynn/test_repetitions.py`.

**Cost.** None.
