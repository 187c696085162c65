# In PyNN, a new `tau_syn` of an `IF_curr_alpha` scaled the spike that had just arrived

**How it showed.** The voltages differed from NEST's. The random scripts stepped round the case, with a comment.

**Found by.** A reading of the project's own records for differences that were only described.

**Cause.** The engine scales a spike in the step after its arrival. `ranvier.nest` made up for that, and `ranvier.pynn` did not.

**Fix.** A segment reads the slopes of the currents before such a change, and sets those again that it has altered.

**Test.** `new_time_constants_as_spikes_arrive` in `tests/pynn/test_differences.py`. The random scripts now draw the case.

**Cost.** Two reads at each such change.
