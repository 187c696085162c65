# `ranvier.nest` read learnt weights at most times only if the network fitted on one machine

**Found by.** The project's own list of known issues.

**How it showed.** With a `min_delay` of 1.5 ms, `Simulate(1000)` ends between two of its multiples. A read of learnt weights was then refused for any network that needs a cluster.

**Cause.** NEST's weights show spikes that Ranvier's synapses take only at the next multiple. A fork on the script's machine took those steps.

**Fix.** If that fork does not fit, the run's own ranks become the fork, as they do for PyNN. They stay so while the script reads weights. Any other use of the simulation, and the script's end, first brings them back: they resume the run, and the fork's store is deleted.
Coming back after each read would have needed no such state, but a `get` reads one projection after the other, and each would have loaded the network twice.

**Cost.** A commit and two loads for each time at which such a script reads. On coming back, each earlier long `Simulate` prints that the store already holds it.
A script that is run again on a finished store still computes the states of earlier times on its own machine.

**Test.** `test_learnt_weights_are_read_without_room_for_a_copy` in `tests/pynest/test_stores.py`.

## Two refusals that stay

A plastic weight cannot begin 10⁸ times below its `Wmax`, and a `stdp_pl_synapse_hom` cannot grow past 1,000 times its heaviest first weight. Both come from the step of the integer sums, which follows the greatest possible weight.
These ways round were reasoned about, and not built:

| option | why not |
|---|---|
| A higher bound for the power law | It changes the bits of every such network, and a small first weight then meets the other refusal |
| Compute the run again with a higher bound when a weight passes it | The coarser step rounds the past anew, so a chaotic network would be refused then. It also ends at 10⁸ times the lightest weight |
| Ordered receptors, which take doubles | They are for neurons and synapses that are written as equations, and take several times as long for a spike |

The fix is a wider sum for such targets, which changes the saved state. The error of the power law advised a larger `Wmax`, which NEST's model lacks, and now advises heavier first weights.
