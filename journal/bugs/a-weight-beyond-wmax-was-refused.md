# `ranvier.nest` refused a plastic weight beyond `Wmax`

**How it showed.** A `stdp_synapse` with the weight 120 ended the first `Simulate`. NEST passes that on until its first potentiation.

**Found by.** [The pass through NEST's synapses](../nests-synapses-and-neurons.md).

**Cause.** `Wmax` was both the rule's bound and the heaviest weight for which the sums have room.

**Fix.** A projection's `weight_limit` gives more room, and the front sets it where a weight needs it. The kernels already clipped as NEST's do.

**What is left.** Rules that are written as equations clip at every event, and still refuse such a weight. So does PyNN.

**Test.** `test_a_weight_may_lie_beyond_wmax` in `tests/pynest/test_odd_values.py`.

**Cost.** Setting a weight beyond that room simulates the network again from time 0. Drawn weights that can pass `Wmax` are listed.
