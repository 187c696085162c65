# Brian's integers did not overflow, and lost bits beyond 2⁵³

**How it showed.** A linear congruential generator in an `int64` variable gave other numbers than in Brian, and an `int32` grew past 2³¹. With `refractory=inf*ms` no neuron ever fired.

**Found by.** A trial of public reports, and an independent test of the Brian device.

**Cause.** The engine computes in doubles. Brian's refractory period is a whole number of steps, and what the CPU makes of infinity there is undefined.

**Fix.** The device works out the type in which NumPy computes each sum, product and power, and makes the result NaN if that type or a double cannot hold it. That ends the run at the object's line.
An infinite refractory period is refused. Wrapping round as NumPy does was not chosen: a product needs 64 bits, and in Brian's compiled modes the overflow is undefined.

**Test.** `test_an_integer_that_leaves_its_type_is_refused` and `test_integers_reach_the_ends_of_their_types` in `tests/brian/test_values.py`.

**Cost.** Four operations for each one on integers. The steps since the last spike, which every refractory neuron works out, are not checked.
