# A wide lognormal in a formula lost both of its ends

**How it showed.** With the weight `LogNormal(0, 3) * exp(-distance / 100)`, 24% of the weights were 0, and by calculation the mean was 0.7% too low.

**Found by.** A reviewer of [the fix for a rule's own weights](drawn-weights-end-early.md).

**Cause.** A formula's weights span a factor of 10⁹ down from its bound, and that bound is for the rarest draw, at 6.3 deviations. The draws themselves end before 5.3.
[The check of formulas](formula-weights-become-0.md) looked only at the quartiles of the draw.

**Fix.** A refusal. `check/weight_formula.rs` tries the whole range of the draw on 32 typical pairs and at the distance 0. The engine refuses a formula that loses over 0.1% of its mean
beyond the draw's ends, or that would make over 2% of its weights 0 at a tenth of its peak. Weights below 10⁻⁵ of the upper quartile at their distance do not count, so a gamma
distribution with a shape of 0.1 passes. It judges the weights and not the family, so it also catches `exp(3 * draw)` of a normal, `draw**3` and `1 / draw`.

**Test.** `a_formula_is_refused_if_a_wide_draw_would_lose_its_ends` and `a_wide_draw_that_is_not_refused_keeps_its_light_weights` in `crates/engine/tests/engine/values.rs`, and
`test_a_formula_keeps_the_light_weights_of_a_lognormal_or_is_refused` in `tests/package/test_weights.py`.

**Cost.** No bit changes. A lognormal in a formula needs a `max` from a `std` of about 2.3 on. With a `std` of 3, a `max` of 10,000 medians passes, which cuts off one draw in 1,000.

**Tried in vain.** Judging the sampled pairs by their own weights refused a `std` of 2 on a large sheet, where the sample misses the nearest pairs. On paper: the right answer needs a sixth bit of
exponent at the price of a digit, an exact tail beside the cubics, and another bound. That would change bits and only move the refusal to a `std` of 3, where the sums' own range ends.
