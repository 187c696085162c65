# Checking a model took a time that grew with the square of its size

**How it showed.** `ranvier plan` needed 2 s for 96 regions with a rule as equations, and every machine of a launch spent up to 1.3 s in the same check. It was never released.

**Found by.** A profile of a launch, in which one function had 55% of the samples.

**Cause.** To learn whether a projection ends on an ordered receptor, the check asked for its named receptor and dropped any error. Where the sign of a weight chooses the receptor, none is named, so each projection made an error.
An error finds its place by searching the whole model.

**Fix.** It asks only if a receptor is named, or there is just one. The other places in `crates/model/src/check` that drop an error were read too. They run once for a call of a script, or for a model that is wrong anyway.

**Test.** `test_projections_onto_equations_are_checked_in_proportion` in `tests/operating/test_growth.py`.

**Cost.** None.
