# A modulator reached a union's populations at different times

**How it showed.** With delays by distance, dopamine that was fired at 100 ms reached the synapses of the second source population at 83 or 119 ms.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** One feed served all pairs onto a target, and was delayed by the lookahead of the first.

**Fix.** There is a feed for each lookahead, and a pair takes those with its own.

**Test.** `test_a_modulator_reaches_all_synapses_of_a_union_at_once`.

**Cost.** None that we expect.
