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

**Tried in vain, for later stages.** A `Simulation` and PyNN kept them for a while, since their results end at each stage. The job's note recorded when the script had used a stage's state,
by `weights`, `save`, `open`, `diff` or a fork, and only then did it begin afresh. A tester of that fix found that all else which uses the store between two stages got the later one without a word:
the store as the model of a run or a sweep, `rv.Run(path)`, a command in a subprocess, a copy. A later stage with a random value was refused at every start. No note can see a copy, and the old bug
only costs time, so that fix was undone. `test_what_uses_the_store_between_two_stages_gets_the_earlier` and the test after it in `tests/package/test_requeueing.py` fail with it.

**Still open.** Any script whose first stage overwrites begins afresh if it is requeued in a later one. The state that it may need between them is gone, and nothing tells a launch whether the next line
of its script reads. `tests/known_issues/test_requeueing.py` shows it for a shell script and for a `Simulation`.

**Since then** those guesses and their tests have given way to [a rule](../a-launch-names-its-inputs.md).
