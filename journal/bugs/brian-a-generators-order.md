# A generator's spikes of one step acted by their neurons, and in Brian by their times

**How it showed.** Spikes at 1.01, 1.02 and 1.03 ms from the neurons 2, 1 and 0, with weights of 0.3, 0.2 and 0.1, fired a target with `v > 0.6`, and in Brian did not.
With `x += w*(1 - x) - 0.3*x`, 50 jittered trains ended at 0.62 for Brian's 0.80.

**Found by.** An independent test of the Brian device, after [ordered receptors](../ordered-receptors.md) had landed.

**Cause.** An ordered receptor took a step's spikes by their sources. That is Brian's order for neurons, but a generator sorts by the times that it was given.

**Fix.** The order travels with the spike. A synapse model may name a variable of its source as `ordered_by`, whose value each spike carries as it does for `on_pre`, and the receptor sorts by that before the source.
A step's spikes are cut into runs of ascending neurons, and the generator's variable holds the number of the run. Static synapses, those that learn and unfolded ones all use it. Equal static weights need no order.
The rare static pathway with two values that differ, and that does more than add, is refused.

**What else was tried.** The first fix gave static synapses a stand-in for the generator, with a source for each neuron and run. Synapses that learn cannot be copied in that way, since each copy would learn from only
some spikes, and so they stayed wrong in the last bit. Unfolded synapses were too, and so were spikes on their way from a generator that had been switched off: the order belonged to the generator's code, and now belongs to the population.
A table of the order in the spike source was judged on paper. It would not have reached unfolded synapses, whose own spikes carry the amounts.

**Test.** The three tests from `test_a_generators_spikes_of_one_step_act_by_their_times` on in `tests/brian/test_values.py`, the circuits of `tests/brian/exact_scripts.py`,
and `a_variable_of_the_sources_can_order_the_spikes_of_a_step` in `crates/engine/tests/engine/ordered_receptors.rs`.

**Cost.** A generator whose spikes are out of order is stepped as a neuron with three variables, in place of a spike source. One whose times lie on the grid pays nothing.
