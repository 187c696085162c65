# `SetDefaults` refused a `Wmin` that the next call made valid

**How it showed.** After `Connect`, setting `Wmin` to 300 and then `Wmax` to 900 raised an error at the first call. NEST and the last release run that.

**Found by.** An independent check of the fixes of the front ends. An earlier refusal of negative rates of learning had caused it.

**Cause.** That check looked at all parameters.

**Fix.** It leaves the bounds to the first `Simulate`.

**Test.** `test_its_bounds_can_be_set_one_by_one` in `tests/pynest/test_dopamine.py`.

**Cost.** None.
