# A summed variable kept a neuron's parameter from changing

**Found by.** An independent test of stages with coupled neurons. No release has summed variables.

**How it showed.** With `g_post = w*k_pre`, setting `k` of the neurons between two stages was refused, in the name of a key that the user had never written.

**Cause.** Each name in a synapse model's `equations` was fixed, since a saved variable is as its last event left it, and the equations have yet to take it to the present. Passes are written there too, but have no such past.

**Fix.** A neuron's parameter that a pass reads may change, unless an equation between events, a bound or a statement of the target reads it too.

**Not chosen.** Freeing every name that no such equation reads. What may change decides which variables a neuron holds, so the states of released rules would have other columns.

**Test.** `test_a_parameter_of_a_neuron_may_change_although_a_pass_reads_it`, and the refusal beside it.
