# A late deletion let a second run begin beside a new one

**How it showed.** A removal's deletion of the run log's first record came late, and took that of the next run, which had only its header. Other machines of the same launch began another run, and the first ones ended as retired. Nothing had been committed.

**Found by.** The seeded simulation, once removals made other calls.

**Cause.** Until a run has a record in its own log, only the run log shows that it has begun.

**Fix.** A launch that finds the record of such a run gone writes it again. Whoever loses that race is still opening the store, and joins the winner.

**Test.** `seeded::so_do_schedules_that_replace_a_run_whose_processes_go_on`, with the schedule 3000000824.

**Cost.** None without that fault.

**What is left.** A deletion that arrives after the launch's last reading of the run log and before its first record. On Ceph the deletion's condition should prevent that.
