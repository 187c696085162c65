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
