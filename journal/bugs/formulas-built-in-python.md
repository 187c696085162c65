# A formula that was built in Python meant something else

**How it showed.** `PairwiseBernoulli((dx == 0) * (distance < 3))` made no synapses in place of 95. `-Formula("1 + distance")` had a mean of +1.55 in place of -3.55.

**Found by.** A tester of the Python package.

**Cause.** `Formula` had the `==` of a data class, so `dx == 0` was `False`, which counts as a number. And a script's own text was pasted into a larger formula without brackets.

**Fix.** `==` and `!=` build formulas, as `<` does. A text gets brackets unless it is one name, number, call or bracket, so formulas that were right keep their text.

**Test.** `test_a_formula_that_is_built_means_what_it_says` and `test_a_formula_gets_no_brackets_that_it_does_not_need` in `tests/package/test_space.py`.

**Cost.** Python can no longer test two formulas for equality. Compare their `to_tree()`.

**Found later.** A tester of that fix found that `not(dx > 0)` was taken for a call, and so got no brackets, and that `formula == None` raised an error (`test_a_formula_differs_from_none`).
A comparison with anything else that is no term still does, since a plain `False` would pass for the number 0.
`==` of two rules that hold formulas raised too. `PairwiseBernoulli` now compares their texts (`test_rules_with_the_same_formula_are_equal`).
