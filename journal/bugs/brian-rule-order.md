# A rule listed its synapses in another order than Brian

**How it showed.** From 20,000 synapses on, `connect(i="k for k in sample(N_pre, p=...)")` listed them by source. So `S.w = np.repeat(per_target, S.N_incoming_post)` reached other synapses.

**Found by.** An independent test of the Brian device.

**Cause.** The order was inferred from the kind of rule, which does not say which end was sampled.

**Fix.** `Pairs.is_by_target` comes from the argument of `connect`.

**Test.** `test_a_rule_lists_its_synapses_in_brians_order` in `tests/brian/test_rules.py`.

**Cost.** None.
