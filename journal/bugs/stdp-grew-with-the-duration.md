# The memory of plastic synapses grew with the duration

**How it showed.** With sources whose rates were lognormal, a run took five times its plan after 40 s, and every commit grew with it.

**Cause.** A target kept each of its spikes that lay within 40 time constants after the last spike of any source of its block. If sources fall silent one
after the other, that is every spike. The plan counted 64.

**Fix.** Twice a second, a target drops the old spikes that none of its own synapses awaits. Of the rest it keeps 64, one more for every 64 of its
synapses, and its share of 262,144 for the whole network. The synapses learn from the older ones at once, in the order and with the arithmetic that they would have used when their source next fired. Steps and
counts depend on the model and the target alone, so the bits are the same for any plan and after any crash. The plan counts those spikes, and the ones between two sweeps.

**Test.** `sources_that_fall_silent_one_by_one_do_not_make_the_state_grow`, `weights_that_learn_early_are_the_same_for_any_split_and_any_restart` and
`a_source_that_was_silent_for_long_finds_the_weight_that_the_rule_gives` in `crates/engine/tests/engine/plasticity.rs`.

**Cost.** Every weight that is passed on keeps its bits, and so does every spike. But the weight that is *read* from a synapse that has learnt early includes pairings
that NEST would report only after the source's next spike. Those pairings also use the learning rate of their sweep, if that is changed before the source fires. This is
under numerics 6. The plan counts 0.375 bytes more for each plastic synapse, about 200 for each target, and 6 MiB for the network.

**Tried in vain.** Without that share, the comparison with NEST failed for twelve targets that fire at up to 150 Hz. On paper: a second, hidden weight would keep what is read exactly as in NEST. But after a stimulus that has ended, all synapses need one, which is 80% more
memory that the plan would have to count for every model. Keeping only what a target's own synapses await is exact too, and still grows for long with thousands of sources.
