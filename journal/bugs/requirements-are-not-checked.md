# Neurons could break what their model requires

**How it showed.** Through a named expression, a requirement was checked only for neuron 0. And drawn parameters could break one between their
extremes: an `aeif` population with a `Delta_T` just above 0 began to run, and died of a NaN.

**Found by.** The audit of e943d4d.

**Cause.** The check looked for lists by neuron only among the names in the requirement's text, and tried a distribution only at its two ends.

**Fix.** It now takes the parameters that the compiled requirement reads, and also tries 128 points between the extremes. Since a narrow gap can
escape those, the engine tries each neuron's own draws, and a breach ends the run in its first step, before anything is committed. Saved runs are read
without these checks.

**Test.** `test_a_requirement_is_checked_through_named_expressions_and_between_the_extremes` in `tests/package/test_equations.py`, and
`drawn_parameters_that_break_a_requirement_are_a_fault_however_rare` in `crates/engine/tests/engine/equations.rs`.

**Cost.** Each drawn parameter is drawn once more at the build for each requirement that reads it.
