# Brian's very large, very small and unrecorded values

**How it showed.** A variable above 1e15 in SI units was refused, also one that an earlier run had computed. One that decayed below 1e-50 became 0, so `g > 0` turned false after 115 time constants.
A recorded subexpression ended the run if it was NaN for a neuron that was not recorded.

**Found by.** An independent test of the Brian device, which left them as leads.

**Cause.** A model takes no number above 1e15, and the engine flushes tiny values to keep clear of subnormal numbers. Both limits suit mV and pA, and not SI units.
A monitor's samples are a variable of all neurons, and a variable must be finite.

**Fix.** Large values go into the model divided by a power of two, which is exact. An operation that sets one begins a new segment. The device's neuron models have `keeps_tiny_values`, so only subnormal numbers become 0,
which Brian's compiled modes may do too. A subexpression is sampled only for the recorded neurons, and for a monitor of spikes only at those.

**Test.** `test_a_script_has_brians_bits` and `test_a_subexpression_may_be_nan_where_it_is_not_recorded` in `tests/brian/test_values.py`.

**Cost.** A variable that decays all the way is subnormal for up to 256 steps, once in each silence. That was not timed.
