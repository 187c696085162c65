# A fixed degree that takes all nodes had rounded weights

**How it showed.** Weights by distance differed from NEST's by up to 10⁻⁴. Beside it, a formula for `p` far above 1 was refused as a rule of 1.5e12 synapses between 400 nodes.

**Found by.** An independent test of the fronts against NEST, its PyNN backend and PointNet.

**Cause.** Any fixed degree counted as random. The estimate added up probabilities without cutting them at 1.

**Fix.** A degree that leaves no choice has fixed pairs, and so exact weights. Probabilities are cut.

**Test.** `test_a_degree_that_takes_all_nodes_has_exact_weights` and `test_a_probability_far_above_1_is_1` in `tests/pynest/test_space.py`.

**Cost.** Such a rule is listed, as others with fixed pairs are.
