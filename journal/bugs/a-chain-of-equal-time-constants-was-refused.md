# A synapse with three traces of one time constant was refused

*What this left is now [solved in a second form](../chains-of-equations.md).*

**How it showed.** An alpha-shaped trace that drives a third variable, as in rules with an eligibility trace, got "follows a variable that follows another".

**Found by.** An independent search with published models.

**Cause.** Between events a variable was a sum of exponentials. With two equal rates it is `t * exp(-t/tau)`, for which there was no term.

**Fix.** Terms have a power of the time. Models that ran before are computed by the same operations.

**Test.** `test_a_chain_of_traces_may_repeat_its_time_constants`, against a matrix exponential.

**Left.** Constants that are nearly equal, or drawn apart from each other, are still refused in a chain, since their differences would lose their digits.
