# The learnt weights of a union came in another order than documented

**How it showed.** For the sources `A + B` they came for all targets from `A`, and then for all from `B`. A reshape to targets by sources mixed them
up.

**Found by.** The audit of e943d4d.

**Cause.** `WeightReader` finished one pair of populations before it began the next.

**Fix.** It makes the synapses of all source populations for one batch of targets, and merges them. Traces are put in the same order.

**Test.** `test_the_weights_of_a_union_come_by_target_and_then_by_source` in `tests/package/test_weights.py`.

**Cost.** A stable sort of each batch.
