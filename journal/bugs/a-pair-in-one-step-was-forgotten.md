# A pair in one step was forgotten if its source fell silent

**Found by.** An independent search of the engine, with an integrator in NumPy. Comparing layouts could not find it, since the sweeps come at fixed steps.

**How it showed.** With a delay of 0, a source and its target that fire in one step are the strongest pair. If the source then was silent for 2 s, the four built-in rules left that pair out: `stdp_synapse` gained 0.582 for 1.582.

**Cause.** Seven places worked out when a target's spike reaches a synapse, from a signed offset or from its parts. The sweep of old spikes used the offset for the end of the awaited range, and took the plain delay for its beginning.
That was on the safe side while the offset could not be negative. A delay of 0 made it -1.

**Fix.** `PlasticSynapses::way_from_target` is the one statement of that time, and `found_through` and `shift_of_search` follow from it. The kernels, the sweep, saving, the passes and the checks of validity all call these, and the offset is gone.

**Not chosen.** Beginning the range a step earlier would have mended this case, and left seven formulas.

**Test.** `tests/package/test_rules_by_hand.py` sums each rule's formula over the pairs of spikes, for eight kinds of delay, with silences of up to 8 s and two switches of `learning`. Each projection has targets of its own, since a neighbour's synapses keep the lost spike alive.

**Cost.** None. With an axonal delay a sweep now keeps a few spikes fewer, which nothing read.
