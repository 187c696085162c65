# PyNN refused an endless source, an infinite threshold and normal weights under STDP

**How it showed.** `SpikeSourcePoisson(duration=inf)`, `v_thresh=inf`, and weights of `normal(0.01, 0.002)` with `w_max=0.02` each got an error. NEST runs all three.

**Found by.** A tester of the Python package.

**Cause.** A model has no number beyond 10¹⁵. And it refuses plastic weights that *can* pass `Wmax`, which a normal draw can at up to 6.3 deviations.

**Fix.** An endless source stops at 10¹⁵ ms, and a threshold is at most 10¹⁵ mV. A normal weight beyond `w_max` is drawn again if that is too rare to be among the draws that are checked, as one of the wrong sign is.

**Test.** `test_a_source_may_last_for_ever` and the two tests after it in `tests/pynn/test_backend.py`.

**Cost.** NEST would keep such a rare weight until its synapse first learns. Weights with `w_max` at 6.3 to 7 deviations get a bound that they lacked, which may change their last digits.
Other families without an upper end are still refused under STDP, and so are normal weights that often pass `w_max`.
