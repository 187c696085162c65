# Setting a PyNN projection's weights to what they were changed the last bits

**How it showed.** After `set(weight=get("weight", "array"))`, voltages differed by 10⁻¹⁴ mV, in 5 of 60 random scripts.

**Found by.** The random scripts of `tests/pynn/test_random_scripts.py`.

**Cause.** An array made a list of a rule, and the two are summed in other steps.

**Fix.** `change_column` leaves a projection alone that has these values.

**Test.** `test_weights_that_are_set_as_they_are_leave_a_rule_a_rule` in `tests/pynn/test_seeds.py`.

**Cost.** None.
