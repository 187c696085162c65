# The store of a Brian script gave weights that were neither the learnt nor the initial ones

**How it showed.** Synapses began at a mean of 0.052 mV and learnt 0.566. `results.weights()` and `ranvier weights` gave a plausible 0.423.

**Found by.** An ordinary study, which used the device as a scientist would.

**Cause.** Each synapse model has a `w`. The device used it only to bring the first values, scaled, and kept Brian's `w` as `w_`.

**Fix.** The device's synapse models say `has_weight = false`, so every reader refuses their `w`, and names the variables that there are. Making `w` Brian's own was not enough: a script may have no `w`,
and one object may become several projections.

**Test.** `test_a_store_refuses_to_give_what_is_not_the_scripts_weight` in `tests/brian/test_values.py`.

**Cost.** None.
