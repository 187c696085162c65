# A swept value was overruled in silence

**How it showed.** An assignment at time 0 to some neurons overruled a swept `initial.V_m` for those. So did an assignment of weights for a swept `weight`. A sweep of forks over an initial value gave equal rows, with only a warning.

**Found by.** A reading of the project's own records for differences that were only described. The last two turned up in the search for its kind.

**Cause.** Only an assignment to a whole population was refused.

**Fix.** All three are refused. Whoever means the first names the assignment in the same overrides. An assignment to some of a projection's synapses is a lesion, and stays allowed.

**Test.** The last three tests in `tests/package/test_meant_inputs.py`.

**Cost.** A sweep of forks compares each point's model with the unswept one.
