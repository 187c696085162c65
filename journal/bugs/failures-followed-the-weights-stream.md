# Failures followed the stream of the weights

**How it showed.** Another `stream.weight` also drew the failures of a `bernoulli_synapse` anew, so two runs that were to differ only in their weights were not paired.

**Found by.** An independent search of the engine.

**Cause.** The synapses of one pair are told apart by the random bits of their entries, which are those of their weights.

**Fix.** If the weights have a stream, the pair decides. Where a rule can repeat a pair, the events of a few spikes are gathered, and those of one pair and spike are numbered by delay and weight.
Drawn rows that are cut into bands bring only one delay at a time, so there the delay is a part of the number. A projection with a stream for its delays has no bands, and so no failure of a single synapse follows either stream.
Runs that go back to an earlier numerics keep their draws, also in forks of forks.

| option for repeated pairs | why not |
|---|---|
| Unscramble the entry | It keeps 19 bits of a word of 32 |
| Permute just those 19 bits | The projection would have other weights than its static twin with the same streams |
| Keep a few unscrambled bits in the entry | The same, and with 6 of them one repeated pair in 64 would always fail together |
| Count repeats in the order in which they come | Stored rows are sorted by delay and drawn ones are not, so the layout would decide which weight is lost |

Counting had first been given up, since the bands seemed to make it follow the stream of the delays. That was a wrong guess: with such a stream there are none.

**What is left.** Another `stream.delay` can change which of a pair's synapses loses an event, though not how many do.

**Test.** `tests/package/test_failure_streams.py`, and `the_failures_of_repeated_pairs_follow_neither_the_stream_of_the_weights_nor_the_layout`.

**Cost.** Only for such a projection: 10⁸ events took 4.4 s of a busy core, and 0.8 s before. Sorting all events took 7.4 s, so two sets of bits first find the repeated pairs.
