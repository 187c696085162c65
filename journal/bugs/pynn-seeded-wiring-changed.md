# A PyNN connector with a seed connected other pairs when anything beside it changed

**How it showed.** `FixedProbabilityConnector(0.1, rng=NumpyRNG(42))` kept no more of its pairs than chance would if a projection was made before it, if its
weights or delays were drawn from another generator, or if `len(projection)` came before `set(weight=...)`. With NEST it keeps all.

**Found by.** A tester of the Python package.

**Cause.** A rule has one stream, for its pairs and its values. It began with the projection's place, and
[the generators of the values were mixed into it](pynn-rules-ignored-the-state-of-a-generator.md), unless the script had already looked at the synapses.

**Fix.** The stream of a seeded connector begins with what decides PyNN's pairs, and nothing else. If a generator of values has been mixed in, the script draws the
pairs from the first stream and the values from the mixed one, and the ranks get a list. The values keep a rule's bounds, so a rare delay of no step is still drawn again.
Counting the synapses no longer settles the stream. [Whether there is room for a list](pynn-a-len-changed-a-large-network.md) is decided when the projection is made.

**Test.** The tests of seeded connectors in `tests/pynn/test_repetitions.py`.

**Cost.** Such scripts get other synapses than before, so they are refused in their old stores. With drawn values they need a list: at 4.9 million synapses
that took 500 MB more and 6 s, on a busy machine. A list is also paid for at each `run` after a change. With 1.6 million listed synapses, on a busy machine, 30 stages of
`set(i_offset=...)` and `run` took 27 s instead of 3.1 s, and 10 trials with `reset` 26 s instead of 3.5 s. Ten stages that set the weights took 27 s instead of 3.1 s,
and their store 37 MB instead of 2 MB.

A tester measured 4 to 12 times the processor time for each start and stage of scripts with one seeded generator, and 3 to 9 times the memory.

**Caused by the fix.** A list does not follow the run's seed, so `ranvier sweep` over the seeds of such a script's store repeats these synapses. And equal connectors have no limit on their memory. Both are known issues.
The fix was kept, since the old bug struck plain scripts, and the new wrong answer takes a sweep of their store.

**Later.** These lists are gone: see [what replaced them](pynn-size-and-reading-changed-a-network.md).

**Tried in vain.** Nothing else was built. Lists without a limit would take 30 GB for a cortical microcircuit, and leaving the values' generators out of the stream would
give repetitions the same weights again.

**Since then** such connectors stay rules (fba88354), which ends both for them. A sweep over seeds still repeats what PyNN itself has drawn as a list.
