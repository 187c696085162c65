# The weights that a function returned could not be read

**How it showed.** `return S.w` of 20,000 synapses or more gave a `ReferenceError` at the first reading.

**Found by.** An independent test of the Brian device.

**Cause.** Listing a rule went through the `Synapses` object, which was gone.

**Fix.** A rule fills those of the arrays that are still there.

**Test.** `test_the_weights_of_a_rule_outlive_their_synapses` in `tests/brian/test_rules.py`.

**Cost.** None.
