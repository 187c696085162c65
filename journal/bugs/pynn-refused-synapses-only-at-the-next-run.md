# PyNN refused parameters of synapses only at the next run

**How it showed.** `set(tau_plus=...)` between runs passed, and the next `run` failed in the words of the native model. So did `tau_minus`, `w_max`, `U`, `tau_rec`, `tau_facil`, a `w_min` other than 0, and a weight of NaN. A `set` of two parameters kept the first if the second was refused.

**Found by.** Going through the synapse types of NEST's backend.

**Cause.** Only the translation and the model checked them.

**Fix.** Each synapse type says which parameters are `fixed`, and has a `check` that each call makes. A `set` that fails is undone.

**Test.** `test_a_change_that_a_run_cannot_take_is_refused_whole_at_its_call` in `tests/pynn/test_transit.py`.

**Cost.** A `set` on a list copies its columns.
