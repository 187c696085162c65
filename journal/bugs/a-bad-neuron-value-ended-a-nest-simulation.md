# A bad value for a simulated neuron ended a NEST script's simulation

**How it showed.** A negative `C_m` between two runs was taken. The next `Simulate` refused it, and only `ResetKernel` helped. NEST refuses the `set`, and goes on.

**Found by.** [The pass through NEST's synapses and neurons](../nests-synapses-and-neurons.md).

**Cause.** Only the ranks checked the values of neurons.

**Fix.** After the first `Simulate`, a `set` checks a model of the neurons with their new parameters. That refuses no state which NEST lets a script pass through on the way between two valid ones,
as far as three values of each parameter of each model showed.

**Test.** `test_a_bad_value_for_simulated_neurons_is_refused_at_once` in `tests/pynest/test_refusals.py`.

**Cost.** 0.1 ms a call for `iaf_psc_exp` and 0.55 ms for `aeif_cond_exp`, in place of 0.01. A loop over 100,000 new neurons would take up to a minute, so before the first `Simulate` the check stays there, where nothing is lost yet.
