# Two pathways of one Brian object that learn were treated as one

**How it showed.** Switching `pre_plasticity` on between two runs lost the spikes that `pre_transmission` had on their way. And a pathway that does not learn, whose place
is between two that do, ran after both.

**Found by.** An independent test of the Brian device.

**Cause.** The synapse model is made when its first pathway is met. It took the place of its receptors, and the steps for which it must ignore repeated spikes, from that one.

**Fix.** Both belong to a pathway now. Each adds its receptors when its turn comes, and each statement that adds to the target is passed on by itself.

**Test.** `test_each_pathway_that_learns_has_its_own_place_and_its_own_spikes` in `tests/brian/test_synapses.py`, and the circuits of `tests/brian/exact_scripts.py`.

**Cost.** Two statements that add to the same variable take two copies of the synapses, where they took one.
