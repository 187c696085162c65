# Only the first trial got a variable that was set at the end of the warm-up

**How it showed.** After `s.run(20); E.set(V_m=-75)`, three calls of `reset(start_from="warm")` began at -75, -58.7 and -58.7 mV. A fork of a copy of that store by its path lacked the value too.

**Found by.** An independent test of [an earlier fix](a-variable-reached-another-runs-fork.md).

**Cause.** Any step emptied the model's waiting variables, also those of a run that had ended. And a parent's path gave no identity.

**Fix.** When a model turns to another run, it keeps the variables with which the last one has ended. Each fork from that step of that run gets them, and a run is told by its identity, however it is named.

**Test.** `test_all_trials_get_a_variable_that_was_set_at_the_end_of_their_warm_up` in `tests/package/test_own_inputs.py`.

**Cost.** The model holds those values for each named store, until a simulation of it takes that store again. A parent that is named by its path is opened once more.
