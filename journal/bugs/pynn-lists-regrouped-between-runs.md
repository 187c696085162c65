# PyNN's learnt weights were swapped after new rates of learning

**How it showed.** After `set(A_plus=...)`, `get("weight")` gave each synapse the weight of another. A projection that drew no synapse could not run on
after `set(weight=...)`.

**Found by.** The audit of e943d4d.

**Cause.** A projection becomes one list for each set of parameters, in the order of their values. Each change made the lists anew, so they no longer
matched those in the store.

**Fix.** The lists of a segment's first run keep their synapses, and only take new values. Giving the synapses of one list different values is refused.
Changes that reorder or merge the sets, which the store refused before, now run.

**Test.** `test_synapses_keep_their_weights_when_their_rates_of_learning_change` and
`test_a_projection_that_drew_no_synapse_takes_new_weights_between_runs` in `tests/pynn/test_projections.py`.

**Cost.** None.
