# A generator's spikes of one step acted by their neurons, and in Brian by their times

**How it showed.** Spikes at 1.01, 1.02 and 1.03 ms from the neurons 2, 1 and 0, with weights of 0.3, 0.2 and 0.1, fired a target with `v > 0.6`, and in Brian did not.
With `x += w*(1 - x) - 0.3*x`, 50 jittered trains ended at 0.62 for Brian's 0.80.

**Found by.** An independent test of the Brian device, after [ordered receptors](../ordered-receptors.md) had landed.

**Cause.** An ordered receptor takes a step's spikes by their sources. That is Brian's order for neurons, but a generator sorts by the times that it was given.

**Fix.** Static synapses whose weights differ get their spikes from a stand-in for the generator. A step's spikes are cut into runs of ascending neurons, and the stand-in has a source for each neuron
and run, so its numbers ascend in Brian's order. Equal weights need none. The rare pathway with two values that differ, and that does more than add, is refused.

**What is left.** Synapses that learn cannot be copied in that way, since each copy would learn from only some spikes. They only add, so the order changes only last bits, but those can decide a tie.
The engine would need an order that travels with the spike. That was not tried. Nor do spikes that are on their way keep their order if `set_spikes` replaces the list meanwhile.

**Test.** `test_a_generators_spikes_of_one_step_act_by_their_times` in `tests/brian/test_values.py`, and the circuits of `tests/brian/exact_scripts.py`.

**Cost.** Such synapses are held once for each run in which their source ever stands: a few times for sparse input. Generators whose times lie on the grid pay nothing.
