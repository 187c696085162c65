# The mean of wide lognormal weights was too low

**How it showed.** The docs said that draws end at 6.3 deviations. A rule's weights end at 4.8, which made the mean of a lognormal 2% too low at a `std`
of 3, and about a tenth at 4.

**Found by.** The audit of e943d4d.

**Cause.** An entry has 19 random bits for its weight. They choose one of as many equal shares of the distribution, and the weight was its middle. In the
outermost share of a wide lognormal, the mean lies far beyond the middle.

**Fix.** The four outermost shares now give their means (`wiring/src/tails.rs`). They are exactly one segment of the `InverseCdf`, and a cubic goes through
any four points, so no kernel changes. Only a lognormal with a `std` above 1.5 that lost more than 0.01% is treated so. A list draws such weights in the same
way, since it lost a part of the mean too. A `std` above 3 without a bound is refused, for lists as well: too much of its mean would rest on one size of weight.
The PyNN backend lets PyNN draw those.

**Test.** `all_weights_that_an_entry_can_have_average_to_the_mean_of_a_lognormal` adds up all 2¹⁹, and demands the mean to 0.1%.
`weights_whose_mean_lies_beyond_the_ends_of_their_tails_are_refused` is in `crates/engine/tests/engine/values.rs`.
`wide_weights_keep_their_distribution` demanded that a `std` of 4 be accepted. It now gives that case a `max` at 4.75 deviations, and compares with
the same law as before.

**Cost.** Such models have other bits under numerics 6, and `synapses` refuses a run of version 5 that has them. No example is among them. The tail still ends,
now at 4.9 deviations, so higher moments are too low. More bits would change every network and make each stored synapse larger.

**Found later.** Python judged a run of version 5 by its first model alone. If a change had brought such weights, `run.model.synapses()` gave the new ones as that run's. Each model is now judged by itself
(`test_wide_weights_that_an_older_run_got_by_a_change_are_not_made_up`).

[A `draw` in a spatial formula](a-wide-draw-in-a-formula.md) has an entry of its own.
