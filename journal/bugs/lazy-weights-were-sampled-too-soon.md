# Lazy weights were sampled before they caught up

**How it showed.** At multiples of 2 s a replay of lazy weights differed from their recording.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** Synapses whose sources are long silent take their waiting events at those times. That came after the sample, but before any read or save.

**Fix.** It comes before the sample too.

**What else we considered.** Putting it off until the next step would have kept the recordings, but changed the last weights of every run that ends at such a time.

**Test.** `test_a_replay_of_lazy_weights_equals_their_recording`.

**Cost.** None that we expect.
