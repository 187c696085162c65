# An old run listed other weights and delays where a formula of distance had a draw

**How it showed.** `ranvier synapses` gave other weights for a run of numerics 6 than its own release did, if a weight or a delay was a formula with a `draw`.
Where the delay was one, learnt weights were listed with wrong delays. No release had this bug.

**Found by.** Reading stores of 7a0b10e0 with both releases, and comparing the output.

**Cause.** Numerics 7 takes common quantiles from a formula, and the earlier ones took them from tables. Two of the three places that make an `InverseCdf` for synapses asked the
projection's `Numerics` for it. The draw of a spatial formula did not.

**Fix.** It asks too. After that, 819 random models gave the same synapses, learnt weights, traces of weights and positions in both releases. They had every rule and distribution,
lists, unions, masks and formulas.

**Test.** `the_draws_of_a_formula_are_still_those_of_numerics_6` in `crates/wiring/tests/pinned.rs`.

**Cost.** None.
