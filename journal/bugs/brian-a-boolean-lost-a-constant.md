# A Brian pathway with a boolean and a constant ended with a `KeyError`

**How it showed.** `up = v_post > theta; w += a*int(up) - k*a*int(not up)` ended with `KeyError: '_lio_2'`. No release had this.

**Found by.** An independent test of the Brian device.

**Cause.** Brian simplifies such a statement for both values of the boolean, and may make a new constant for a branch. When the device parts a pathway's statements, it kept only the temporaries that the plain expression needs.

**Fix.** It keeps those of the branches too.

**Test.** The first two cases of `test_many_synapses_onto_a_neuron_may_have_values_that_differ` in `tests/brian/test_synapses.py`.

**Cost.** None.
