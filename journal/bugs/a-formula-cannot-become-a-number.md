# A weight that was a formula could not become a number

**How it showed.** The change was refused as another rule: `all_to_all, not pairwise_bernoulli "1.0"`.

**Found by.** The audit of e943d4d.

**Cause.** A formula makes a projection spatial, and the comparison took that for another rule.

**Fix.** A spatial rule that joins all pairs is `all_to_all` to the comparison, unless its delays are drawn. A rule or a delay that is random does
give other synapses with a formula than without, and is still refused. There a formula such as `5 + 0*distance` keeps them.

**Test.** `a_weight_of_all_pairs_may_be_a_formula_in_one_run_and_a_number_in_the_next` in `crates/model/tests/model/continuing.rs`.

**Cost.** None.
