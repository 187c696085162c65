# A sweep could take its live tasks for ended

**How it showed.** It was not seen in use. With `SQUEUE_PARTITION` or `SQUEUE_STATES` set, or with `--sbatch=--clusters=NAME`, `squeue` would not list the sweep's tasks, so they would count as failed and be submitted again.

**Found by.** Reading the code beside Slurm's manual.

**Cause.** `squeue` inherited the user's filters, and the cluster's name in the answer of `sbatch` was dropped.

**Fix.** Those variables are removed, and each task is looked for on the cluster that took it. The example of a long run also got `--no-kill`, without which Slurm ends a job when one node fails.

**Test.** `the_queue_is_asked_on_the_cluster_that_took_the_tasks_and_without_the_users_filters`, with a stand-in for Slurm. Neither was tried on a real cluster.

**Cost.** One call of `squeue` for each cluster.

**Tried in vain.** Nothing.
