# STDP with drawn delays, or delays by distance, often could not run

**How it showed.** `Simulate` raised "latency: 0.7 is not allowed here", about a key that the script never gave.

**Found by.** An independent search of the connectors, with NEST 3.10 as the oracle.

**Cause.** The latency was a guess of `min_delay`, and the check holds it against the least delay that the law could give.

**Fix.** Up to 4 million synapses are drawn to find the true `min_delay` and `max_delay`. A plastic rule whose law reaches below that is listed.
Beyond that size, the law's bound becomes `min_delay`. A shorter latency alone would run, but show weights too early. A bound on the law could change
the rule's pairs.

**Test.** `test_learning_with_delays_by_distance` and `test_learning_with_drawn_delays` in `tests/pynest/test_slices.py`.

**Cost.** `Connect` draws those synapses once. A listed one takes up to 150 bytes.
