# PyNN refused parameters of synapses only at the next run

**How it showed.** `set(tau_plus=...)` between runs passed, and the next `run` failed in the words of the native model. So did `tau_minus`, `w_max`, `U`, `tau_rec`, `tau_facil`, a `w_min` other than 0, and a weight of NaN. A `set` of two parameters kept the first if the second was refused.

**Found by.** Going through the synapse types of NEST's backend.

**Cause.** Only the translation and the model checked them.

**Fix.** Each synapse type has a `check` that each call makes, and a `set` that fails is undone. A parameter that is only `fixed` within a run is refused by `run`, in PyNN's words, and can be set back.

**What else was tried.** At first `set` refused those too. That broke scripts which set them just before a `reset`.

**Test.** `test_a_set_is_refused_whole` and the next in `tests/pynn/test_transit.py`.

**Cost.** A `set` on a list copies its columns.
