# An inherited count hid a job's first requeue

**How it showed.** A job that had been requeued once submitted the next. When that was requeued, `--overwrite` removed its own run, or one that its user had made meanwhile, and `--scale 2` scaled twice.

**Found by.** A tester of the operator's tools.

**Cause.** Slurm sets `SLURM_RESTART_COUNT` only above 0, and `sbatch` passes on the environment. So both starts of the second job saw 1.

**Fix.** A launch that finds a count on a node of Slurm asks `scontrol` whether this is the job's first start.

**Test.** `a_job_that_a_requeued_job_has_submitted_notices_its_own_first_requeue` in `requeueing.rs`.

**Cost.** One request to the controller for each command of a requeued job, which waits up to 10 s for it.

**Tried in vain.** On paper: `SLURM_JOB_START_TIME`, which came only with Slurm 23.02.

**Still open.** Where `scontrol` is missing, as in most containers, or does not answer, the variable is believed. `so_it_does_where_slurm_cannot_be_asked` is expected to fail.

**Since then** those guesses and their tests have given way to [a rule](../a-launch-names-its-inputs.md).
