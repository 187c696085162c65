# The mean of wide lognormal weights was too low

**How it showed.** The docs said that draws end at 6.3 deviations. A rule's weights end at 4.8, which makes the mean of a lognormal with a `std` of 4
about a tenth too low.

**Cause.** An entry has 19 random bits for its weight.

**Fix.** The docs say so, and the engine refuses a lognormal that loses more than 2% of its mean in this way, which is one with a `std` above 3 and no
bound. More bits would change every network and make each stored synapse larger. The PyNN backend lets PyNN draw such weights, as a list.

**Test.** `weights_whose_mean_lies_beyond_the_ends_of_their_tails_are_refused` in `crates/engine/tests/engine/values.rs`.
`wide_weights_keep_their_distribution` demanded that a `std` of 4 be accepted. It now gives that case a `max` at 4.75 deviations, and compares with
the same law as before.

**Cost.** Such weights need a `max`. A loss of up to 2% remains between a `std` of about 2.5 and 3.
