# A requeued job overwrote its own run

**How it showed.** `long-run.sbatch` with `--overwrite` committed at its time limit, was requeued, and removed what it had committed. A run longer than one limit never finished.

**Found by.** A tester of the operator's tools.

**Cause.** Slurm repeats a script word for word, and a launch could not tell its own job's run from the one that it was to replace.

**Fix.** The record of a launch names its job and that job's number of restarts. `--overwrite` spares a run that an earlier start of the same job created, if it is the run that is asked for, has
not gone beyond the duration, and was never changed. This is in the launch, so it holds for any script, and for Python with or without a `launcher`.

**Test.** `a_requeued_job_resumes_the_run_that_it_has_begun` and `a_requeued_job_still_overwrites_any_other_run` in `requeueing.rs`.

**Cost.** An optional field in the record of a launch. A script whose first stage overwrites began afresh if it was requeued in a later stage: see below.

**Tried in vain.** On paper: dropping `--overwrite` whenever `SLURM_RESTART_COUNT` is set. A job can be requeued before it has removed the old run, and would then fail, or resume a fork
of an older state of its parent.

**Found later.** A tester of that fix found that a requeued `run Q --out Q --overwrite --scale 2` took the model of its own new run, scaled it again, and so replaced that run by a larger one. If an earlier start of the job
created the run with the same command, its model is now taken as it is (`a_requeued_job_does_not_scale_the_model_of_its_own_run_again`). Both rest on the record of the launch, which is written as the first epoch begins.
Another tester found that this took the run's latest model, so that a first stage was computed again with the second's values. It now takes the first (`nor_does_it_take_the_model_of_a_later_stage_for_that_of_its_first`).

Both now rest on [the job's notes](a-requeued-job-took-another-model.md), and on that record only if those are lost.

**Later stages.** [The job's note](a-requeued-job-replaced-a-newer-run.md) counts its overwritings of a store. If the last start made only one, then the next start's first is that very launch, and a `Simulation` keeps the later stages.
It does not if the script has used the state of a stage that the run has passed since, by `weights`, `save`, `open`, `diff` or a fork, since only a new run has that state again. PyNN no longer removes its other segments then.
`tests/package/test_requeueing.py` and `test_a_requeued_script_that_overwrites_keeps_all_its_segments` show it. The cost: a script whose later stages differ from one start to the next is now refused there, as it is without `overwrite`.
And as there, what reads the store by its path in any other way between two stages finds the later ones too.

**Still open.** A shell script, or several calls of `rv.run`. Their readers do not end at a stage, so after the first command `ranvier spikes` would print the later stages too, and `ranvier weights` would replace the first stage's file
by the last one's. The state that they need is gone, and nothing tells a launch whether the next line of its script reads. Beginning afresh only costs time. `tests/known_issues/test_requeueing.py` shows it.
