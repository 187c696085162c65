# A refractory iaf_psc_exp_multisynapse did not fire when it was put above its threshold

**How it showed.** After `V_m` or `V_th` was set, it fired at the end of its refractory period, at 3.2 ms, and NEST's at once, at 1.1.

**Found by.** Earlier work, which only wrote it down. The audit of e943d4d listed it as a bug.

**Cause.** The equations language tested the threshold only outside the refractory period. NEST's model always tests it.

**Fix.** A definition can say `fires_while_refractory`, and this one does.

**Test.** `test_a_refractory_neuron_that_is_put_above_its_threshold_fires_as_in_nest` in `tests/against_nest/test_library.py`.

**Cost.** One more key in a definition. The model keeps its bits unless something is set.
