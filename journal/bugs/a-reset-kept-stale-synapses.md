# A reset kept plastic synapses that were built for another network

**How it showed.** After `reset(start_from=...)` onto another neuron model, synapses read the wrong variable of their target, or passed spikes on a step off.

**Found by.** An independent review of live edits.

**Cause.** Synapses were kept unless one of a few chosen fields differed.

**Fix.** They are kept only if their `Basis` is equal: the whole projection, its modulators, which the list had also missed, and the kind of their target.

**Test.** `test_a_reset_keeps_no_synapses_that_were_built_for_another_network`.

**Cost.** Each stage copies the descriptions of its plastic projections once.

**Left.** Their constructor still takes the whole network, so nothing but this comparison ties it to the basis. Static rows are kept as before.
