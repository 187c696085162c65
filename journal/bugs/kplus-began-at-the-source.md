# `Kplus` began at the source's time 0

**How it showed.** Behind an axonal delay the gain from `Kplus` was exp(axonal / tau_plus) too large.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** The built-in rules counted the initial trace from time 0 at the source, which reaches the synapse an axonal delay later.

**Fix.** Traces are counted from their arrival, and the initial ones from time 0 at the synapse.

**What else we considered.** Our first idea was to scale `Kplus`. That misses the target's spikes that reach the synapse within the first axonal delay, which had gained nothing at all.

**Test.** `test_kplus_is_the_trace_that_a_synapse_has_at_time_0`.

**Cost.** None that we expect.
