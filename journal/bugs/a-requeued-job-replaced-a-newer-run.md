# A requeued job replaced a run that was made while it waited

**How it showed.** A job with `--overwrite` went back into the queue, and its user made another run in its store, or took the job's run further. The job's next start deleted that.

**Found by.** The author of [another fix](a-requeued-job-overwrote-its-own-run.md), by reading.

**Cause.** Nothing told the new run from the one that the job was to replace. Slurm's variables do not say when a job first started.

**Fix.** Before it removes anything, a job notes that it has come to this store, and which run it replaces. A later start removes only that run, or one that no launch but its own has computed. It resumes any other
that is just what it asks for, and otherwise fails. The same holds for `sweep --overwrite`. A requeued job that cannot write its note replaces only its own runs.
The note lies in the user's folder of state, since a store may be deleted or moved away as a whole.

**Test.** `a_requeued_job_spares_what_was_computed_in_its_store_while_it_waited` and the five after it in `requeueing.rs`.

**Cost.** A small synced file for each job and store, which nothing deletes. The nodes must share that folder, or the one named at the end.
A store in which the job had yet to overwrite is replaced as at a first start. Launches that a script makes without Slurm's variables, as by `ssh`, count as those of others.

**Found later.** A tester of that fix found two faults. The note did not say how far a run had come, so a sweep deleted one that it had marked and that was then extended. It now does (`but_not_if_that_run_was_taken_further_while_it_waited`).
And the tasks of the job's own `sweep --slurm` counted as others. They now record the job of their sweep, as they do its command (`a_requeued_job_replaces_the_runs_that_the_tasks_of_its_own_sweep_have_made`).
A job that the script submits with `sbatch` itself still counts as another.

**Tried in vain.** On paper: a mark in the store, which `mv` and `rm -r` take with them. Refusing every run of others after a requeue, which would stop a loop over old stores at the first one that it had not yet reached.
And asking `squeue` for the time of the requeue, which compares the clocks of two hosts, and is not possible in most containers.

**The rest of that,** for nodes that each have their own home. Unless the note's folder is on NFS, Lustre, GPFS, CephFS or BeeGFS, a hidden copy goes into the folder from which the job was submitted, where Slurm writes its output too.
The newer of the two counts, and the copy only if it is the user's own file. The test is `so_it_does_if_each_node_has_its_own_home`. It costs such a job a second small file for each store.

**Still open.** If the nodes share neither folder, a job on another node spares only a run that it has begun and others have taken further. Once its store has been deleted and made anew, that node sees just what it would if the job had never come there,
and then the run has to be replaced. `tests/known_issues/test_requeueing.py` shows it. A job that skips the first of two sweeps into one folder is refused at the second, which `requeueing.rs` shows as an expected failure.

**Since then** those guesses and their tests have given way to [a rule](../a-launch-names-its-inputs.md).
