# Failures followed the stream of the weights

**How it showed.** Another `stream.weight` also drew the failures of a `bernoulli_synapse` anew.

**Found by.** An independent search of the engine.

**Cause.** The synapses of one pair are told apart by the random bits of their entries, which are those of their weights.

**Fix.** Where a rule gives a pair one synapse and the weights have a stream, the pair alone decides. Runs that go back to numerics 7 keep their draws.

**Test.** `tests/package/test_failure_streams.py`.

**Tried in vain.** On paper, for rules with multapses: an entry keeps 19 bits of a scrambled word of 32, so it cannot be unscrambled. A permutation of just those bits could, but the projection would then have other weights than its static twin with the same streams. Counting the repeats of a pair depends on the bands of delays, and so on that stream.

**What is left.** The `fixed_` rules with multapses.
