# The delay of a spatial rule without synapses counted for `min_delay`

**How it showed.** `min_delay` was 0.2 ms where NEST has 2, and a voltmeter had 19 samples for 16.

**Found by.** An independent test of the fronts against NEST, its PyNN backend and PointNet.

**Cause.** A large rule noted its delay without knowing whether it joins any pair.

**Fix.** If the sampled nodes have no partner, the rule's synapses are counted, and a rule without any is dropped.

**Test.** `test_the_delay_of_a_rule_without_synapses_does_not_count` in `tests/pynest/test_space.py`.

**Cost.** One pass of the wiring for such a rule.
