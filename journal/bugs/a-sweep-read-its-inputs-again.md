# One sweep mixed warm-ups, models and git commits

**How it showed.** A warm-up was extended while a sweep ran, and the later rows began at another time. A store that gave the model was overwritten,
and they had another model. After a commit, later runs of the old model recorded the new one. A sweep was also refused once its warm-up was deleted,
and a value for each neuron of a store's model was too long for a command line.

**Found by.** The audit of e943d4d.

**Cause.** A sweep passed on paths, and each run read them when its turn came.

**Fix.** A sweep reads each of them once. Every run gets a copy of its model, also of a store's, the warm-up's time and fingerprint, and the state of
the repository. A run that would begin from anything else fails. A deleted warm-up is known from the runs that began with it.

**Test.** `a_run_whose_turn_comes_late_has_the_warm_up_that_the_sweep_began_with_or_fails`, `a_run_whose_turn_comes_late_has_the_model_that_a_store_had_when_the_sweep_began`,
`a_run_whose_turn_comes_late_records_the_commit_that_its_model_came_from`, `a_sweep_goes_on_after_its_warm_up_was_deleted` and
`a_value_for_each_neuron_can_be_swept_over_a_store` in `sweeps.rs`.

**Cost.** A warm-up that is still running cannot be swept from. Each run reads its connection lists once more, to check them.
