# A requeued job overwrote its own run

**How it showed.** `long-run.sbatch` with `--overwrite` committed at its time limit, was requeued, and removed what it had committed. A run longer than one limit never finished.

**Found by.** A tester of the operator's tools.

**Cause.** Slurm repeats a script word for word, and a launch could not tell its own job's run from the one that it was to replace.

**Fix.** The record of a launch names its job and that job's number of restarts. `--overwrite` spares a run that an earlier start of the same job created, if it is the run that is asked for, has
not gone beyond the duration, and was never changed. This is in the launch, so it holds for any script, and for Python with or without a `launcher`.

**Test.** `a_requeued_job_resumes_the_run_that_it_has_begun` and `a_requeued_job_still_overwrites_any_other_run` in `requeueing.rs`.

**Cost.** An optional field in the record of a launch. A script whose first stage overwrites still begins afresh if it is requeued in a later stage. That cannot be told from a script
that puts several simulations with one first stage into one store. It is a known issue, with an expected failure in `test_requeueing.py`.

**Tried in vain.** On paper: dropping `--overwrite` whenever `SLURM_RESTART_COUNT` is set. A job can be requeued before it has removed the old run, and would then fail, or resume a fork
of an older state of its parent.

**Found later.** A tester of that fix found that a requeued `run Q --out Q --overwrite --scale 2` took the model of its own new run, scaled it again, and so replaced that run by a larger one. If an earlier start of the job
created the run with the same command, its model is now taken as it is (`a_requeued_job_does_not_scale_the_model_of_its_own_run_again`). Both rest on the record of the launch, which is written as the first epoch begins.
Another tester found that this took the run's latest model, so that a first stage was computed again with the second's values. It now takes the first (`nor_does_it_take_the_model_of_a_later_stage_for_that_of_its_first`).

**Still open.** A requeued job replaces another run that was made in its store while it waited, as any job with `--overwrite` does at its first start. Nothing in the store tells that run from the one that it was to replace,
and Slurm's variables do not say when the job first started. `test_requeueing.py` shows it.
