# A sweep reported a finished run as cancelled

**How it showed.** Under `--slurm`, a task whose log was missing got the row `failed`, with "Slurm ended its task", although its store held the whole run. A task that is ended just after
its last commit leaves such a log too.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** Only the log was asked what had become of a task.

**Fix.** Where the log is unclear, the sweep asks the store whether it holds the run that was asked for, up to the sweep's end.

**Test.** `a_task_whose_log_is_lost_is_judged_by_its_store` in `crates/cli/tests/processes/sweeps.rs`.

**Cost.** A few reads for each task that ends without a clear log.
