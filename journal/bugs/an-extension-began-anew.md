# An extension whose run was removed during its checks began another at time 0

**How it showed.** `ranvier run S --out S` was still checking its model when `prune` took `S`. It then computed a run from time 0 with only the latest of that run's models,
and ended with 0 and no warning.

**Found by.** A tester of the operator's tools.

**Cause.** The launch meant the run from which it had read the model, but did not keep its identity. So it also extended a run that had replaced that one, and
`ranvier run P --from P` joined one run's model to the state of the next.

**Fix.** A `ModelSource` knows its run, and the store of a launch or of its parent expects that one, in a sweep too. A launch that expects a run creates none. A model that was
[kept through an `--overwrite`](a-run-lost-its-own-model.md) belongs to no run, and still begins one. The later stages of a script already named their run.

**Test.** `a_launch_that_takes_its_model_from_a_run_goes_on_from_that_very_run_or_not_at_all` in `resuming.rs`.

**Cost.** None. A launch has no heartbeat during its checks, so its run can still be removed then. It says that the run is gone.
