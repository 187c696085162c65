# A variable that one simulation had set was set again in other runs

**How it showed.** After `cells.set(V_m=-80)` between two stages, a neuron at rest jumped to -80 mV at that time in a sweep of a function, in a fork,
in the trunk of a branch, and in the run of a saved model. A value that waited also overrode an initial value that was given later.

**Found by.** The audit of e943d4d.

**Cause.** The assignment went into the model's tree, and each way out of the model had to remember to take it out again. Only two did.

**Fix.** Assignments never enter the tree (`_assignments.py`). They wait beside it, and `Model._for_run` puts them into a copy, at the time at which
that run begins. The `Simulation` that has carried them out keeps them, so its stores are as before. A later initial value, by `set` or by path, takes
their place for runs from time 0.

**Test.** `test_a_variable_that_a_simulation_has_set_is_no_part_of_the_model` and the three tests after it in `tests/package/test_changes.py`.

**Cost.** A stage of a simulation that has ever set a variable copies the model's tree once. `run.model` leaves out the assignments that came with a
change at their very time, and reads the whole log to find them. `run.models()` still has them.

**Found later.** A store that was given as a model still passed them on, to `ranvier run`, to sweeps and to `--overwrite`. `History::model_for_new_runs` now
leaves them out, for the command and for `run.model` alike. Only a launch that resumes that very store keeps them
(`test_a_store_as_the_model_gives_a_variable_that_was_set_only_to_its_own_run`). A variable that was set at the very start of a fork was still passed on, since the
header does not tell it from an assignment of the model's own. Python now marks what a script has set as for `this_run_only`
(`test_a_fork_does_not_pass_on_a_variable_that_was_set_in_it`). Comparing with the parent's model would also have dropped an assignment that a fork's model file has on purpose.
