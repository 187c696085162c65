# `ranvier.nest` refused a plastic weight beyond `Wmax`

**How it showed.** A `stdp_synapse` with the weight 120 ended the first `Simulate`. NEST passes that on until its first potentiation.

**Found by.** [The pass through NEST's synapses](../nests-synapses-and-neurons.md).

**Cause.** `Wmax` was both the rule's bound and the heaviest weight for which the sums have room.

**Fix.** A projection's `weight_limit` gives more room, and the front sets it where a weight needs it. `stdp_synapse` and the triplet rule get equations instead.

**A wrong guess.** I took their kernels to clip as NEST's do. But they skip a spike of the target that finds no trace, at which NEST clips.

**What is left.** Rules that are written as equations clip at every event, and still refuse such a weight. So does PyNN.

**Test.** `test_a_weight_may_lie_beyond_wmax` in `tests/pynest/test_odd_values.py`.

**Cost.** Those equations take 7 or 9 numbers a synapse in place of one. Setting a weight beyond the room is refused for them, and otherwise simulates the network again from time 0. Drawn weights that can pass `Wmax` are listed.
