# A `Run`, a `Job` or a `Simulation` stood for whatever was in its store

**How it showed.** After `overwrite=True`, or for two stages, `rv.diff` called 400 pA and 900 pA identical, and `rv.sweep(run)` swept the other model.
A `Simulation` went on from the run that had replaced its own. `stage.follow()` gave 130 spikes for 60. `Run.model` lagged behind a change. A forked
`Simulation` resumed 20 ms late after its parent had gone on, and any `Simulation` lost its store after `os.chdir`.

**Found by.** The audit of e943d4d.

**Cause.** Each of these calls passed on a path, or asked the parent or the working directory anew, where it should have asked the run that the object
stands for.

**Fix.** A stage ends with the time that was asked for, and so does the `Run` of a launch that finds its store past that. So do their `follow` and
`digest`, also within a window. Calls that hand a store to the command check before and after that it holds this run, and no more of it. `sweep` takes
`run.model`. A background `Job` opens its run when it ends, and a pickled `Run` carries its identity. A `Simulation` pins its paths, takes its start
from its own store if that has begun, and checks before and after each stage that the store is still its run.

**Test.** `test_a_simulation_does_not_go_on_from_a_run_that_replaced_its_own` and the three after it in `tests/package/test_changes.py`, and
`test_a_run_that_was_replaced_is_not_taken_for_the_new_one` and the two after it in `tests/package/test_rerunning.py`.

**Cost.**  `rv.diff` refuses a run that its store has passed, and does not compare a part. The digest of a run that ends within a window is refused if
some spikes were not recorded.

**Tried in vain.** Ending every launch's `Run` with its duration. The docs promise, and tests insist, that it sees a later extension.

**Found later.** The fix rounded a launch's duration to the nearest step, and the command rounds it up. So the results of 1.02 ms lacked their last step,
even in a new store (`test_the_results_end_with_a_duration_that_is_rounded_up`). And each stage of a forked `Simulation` asked for its parent, and failed once
that was removed or replaced. Only the first stage names it now (`test_a_forked_simulation_goes_on_after_its_parent_was_replaced`).
