# Plain static pathways of Brian were refused beyond 16 synapses onto a neuron

**How it showed.** `v += w*(rand() < p)` with a `p` for each synapse, `x += w + sd*randn()` and `x = x*(1 - w) + w` were refused, although the manual does not list them. So was an integer constant above 2⁵³ that is only multiplied with floats.

**Found by.** An independent test of the Brian device.

**Cause.** A spike carries one value. The device took the longest known part of an expression for that, such as `1 - w`, and then had no room for `w`. It split only products, and took a chance only as one number.

**Fix.** It also tries one array as the value, and at last a projection for each term of a sum. A chance may be a parameter of each synapse, and a factor may draw. A large constant is refused only in an operation on integers.

**Test.** `test_many_synapses_onto_a_neuron_may_have_values_that_differ` and `test_each_static_synapse_may_have_its_own_chance_or_noise` in `tests/brian/test_synapses.py`.

**Cost.** A sum that is split rounds after each term, so its last bits are not Brian's.
