# An input that equals the threshold fired a Brian neuron, or failed to

**How it showed.** With `v > 10*mV` and weights of 10 and 20 mV, one spike through the first fired the neuron. With `v >= th` and `w = th`, 2 of 20 neurons stayed silent.
Ten spikes of 0.1 in one step reached 1, and in Brian 0.9999999999999999. Of static weights of 1e-13 and 1e3 onto one group, the light one became 0 or was refused.

**Found by.** An independent test of the Brian device, a trial of public reports, and a review of the design.

**Cause.** Weights that differ were rounded to the quantum of the integer sums. And a step's spikes were summed first, where Brian adds each to the variable and rounds each time.
The random comparison missed it, since all its neurons had a leak and it allowed a difference of 1e-8.

**Fix.** An [ordered receptor](../ordered-receptors.md) runs Brian's own statement for each spike, in Brian's order.

**Test.** `test_a_script_has_brians_bits` in `tests/brian/test_values.py`. `tests/brian/exact_scripts.py` draws circuits without leak, which are compared to the bit.

**Cost.** See that entry.
