# Brian's learning synapses passed on 0, or ended the run, when a guess was wrong

**How it showed.** A depressing synapse with `t_last = -10*second` left its target at exactly 0 mV, where Brian has 12.8 mV and two spikes. At -2 s it gave
12.70 mV. A weight of 5e-12 with `clip(w, 0, 10)` passed on 0, and one of 1e-10 was 24% too heavy. The other way round, a weight that grew from 0 to its
`clip` at 2 nA ended the run with the advice to add a `clip`, as did any weight that grew a thousandfold. A static synapse beside such a one got a bare `ModelError`.

**Found by.** Three independent searches: a test of the Brian device, a trial of public reports about other simulators, and a review of the design.

**Cause.** The engine summed a neuron's input as integers, which needs a bound on the weights. Brian's scripts state none. So the device ran the statements on
the *magnitudes* of the initial values, and on "usual sizes" that it took from the units. -10 s became +10 s, the exponential became huge, and so did the quantum.

**Fix.** There is no bound any more: such synapses end on an [ordered receptor](../ordered-receptors.md), which takes doubles. `_bounds.py` is deleted.

**Test.** `tests/brian/test_values.py`, and `test_a_circuit_without_leak_has_brians_bits` in `tests/brian/test_random_scripts.py`.

**Cost.** See that entry.
