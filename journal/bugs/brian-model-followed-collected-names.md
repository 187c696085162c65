# A Brian script with a loop of trials was refused when it was run again

**How it showed.** "populations.0.name is neurongroup_3, not neurongroup", at the fourth of 20 trials.

**Found by.** An independent test of the Brian device.

**Cause.** Brian gives an automatic name out again once its owner is collected. Finished runs return at once, so the collector runs at other moments. Those names went into the model, and decided the order of its parts.

**Fix.** `_names.py` numbers the objects that are still in use by their age, and `_ordering.py` sorts by those names wherever the order does not change the result. See [the decision](../brian-state.md).

**Test.** `test_neither_hash_seeds_nor_garbage_reach_a_model` and `test_objects_whose_order_matters_keep_that_of_brians_names` in `tests/brian/test_reruns.py`.

**Cost.** One garbage collection for the first `run` of a network. One for each `run`, as in Brian, tripled the script's time for 30 short runs.
