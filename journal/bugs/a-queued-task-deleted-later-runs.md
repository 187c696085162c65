# A sweep's task that had waited in the queue deleted later runs

**How it showed.** A second version of a model was submitted with `sweep --overwrite --slurm`, and waited. A third was swept into the same folder on a workstation. When the
queue moved, the tasks removed the third version's finished runs and their notes.

**Found by.** A tester of the operator's tools.

**Cause.** A task was told to replace any run that differed from its own, and not the run that the sweep had found in the way.

**Fix.** It is given that run's identity. It looks for it before its checks, and again in the listing from which it deletes. Any other run is resumed or refused, as without
`--overwrite`.

**Test.** `a_task_whose_turn_comes_late_replaces_only_the_run_that_was_in_its_way` in `sweeps.rs`, and `a_run_that_takes_the_place_of_the_one_to_overwrite_after_the_checks_stays`
in `overwriting.rs`.

**Cost.** Such a task fails, and the sweep has to be given again if it is still meant.

**Found later.** The same tester saw such a task delete the run that it was meant for, although a later sweep had extended that. It is now also told how far the run had come, and spares it if it has gone further
(`a_task_whose_turn_comes_late_spares_the_run_in_its_way_if_that_has_gone_further`).
