# What Brian's slow synapses add in one step was summed first

**How it showed.** With a delayed `on_post`, weights of 0.2 and 0.3 onto a voltage of 0.1 gave 0.6, and in Brian 0.6000000000000001, which passes `v > 0.6`.

**Found by.** A comparison to the bit of forty hand-written scripts, after [ordered receptors](../ordered-receptors.md) had landed.

**Cause.** Synapses that are simulated as neurons handed their amounts to a summed variable, and the neuron added that sum.

**Fix.** Such a synapse fires when it has an amount, and the spike carries it to an ordered receptor. Where the synapses' numbers are not in the order of Brian's queue, they are parted among several receptors.

**Test.** The case "slow synapses" of `test_a_script_has_brians_bits` in `tests/brian/test_values.py`, and the circuits of `tests/brian/exact_scripts.py`.

**Cost.** A receptor for each delay, and for unsorted lists up to one for each synapse onto a neuron. The amounts no longer travel in steps without a spike. Neither was timed.
