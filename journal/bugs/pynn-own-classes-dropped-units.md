# PyNN's own classes dropped units and the digits of single precision

**How it showed.** A probability of `10 * pq.percent` connected all pairs. `Sequence([0.01 * pq.s])` fired at 0.1 ms, and 500 pA in PyNN's own
`FromListConnector` became 500 nA. A list of spike times in single precision fired a step late.

**Found by.** Earlier work, which only wrote it down. The audit of e943d4d listed it as a bug.

**Cause.** These classes make plain numbers in their constructors, and scripts import them from PyNN, so the backend never saw the values.

**Fix.** `pynn/guards.py` wraps those constructors, and those of the structures, when the backend is imported. Times of cells and sources go through
`as_written`. Delays keep their bits, since they are rounded to the nearest step.

**Test.** `test_pynns_own_classes_keep_units`, `test_other_values_with_units_are_refused` and the two tests of single precision, in
`tests/pynn/test_backend.py`.

**Cost.** The wrapped classes also serve another backend in the same process. Objects that were made before the import are not guarded.
