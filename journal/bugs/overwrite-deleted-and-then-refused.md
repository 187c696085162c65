# `--overwrite` deleted the old run, and then refused the new one

**How it showed.** With `--overwrite`, a `--from` with another seed, an unfit parent or a `--trace` that could not be written left neither run. So did
a sweep without Slurm to submit to, and Python with a `launcher` and a bad option. Ctrl-C while the model was read took effect only once the run was
gone.

**Found by.** The audit of e943d4d.

**Cause.** Three fronts called `clear_for` at moments of their own. The command did so before the checks that come with a new store, a sweep cleared
all stores before it launched anything, and Python before the command had seen any option. Signals were caught at once, and first looked at in the
protocol.

**Fix.** `Launch::check` does all that can refuse and deletes nothing: it also reads the parent's state, and tests the store and the trace's folder.
Only what it returns can clear the store. A sweep deletes nothing: it tells a run to overwrite if the store holds another, which is also safe to
repeat after a requeue. Python first runs the command through its launcher with `--check-overwrite`. Reading, checking and planning happen on a thread
of their own, so a signal ends the command at once, with 130 or 75.

**Test.** `a_launch_that_is_refused_keeps_the_old_run` and `a_signal_while_the_model_is_read_ends_the_launch_and_leaves_the_old_run` in
`overwriting.rs`, `a_sweep_removes_no_run_that_it_cannot_replace` in `sweeps.rs`, and `test_a_launcher_that_is_refused_has_not_removed_the_old_run` in
`test_rerunning.py`.

**Cost.** With `--overwrite`, the parent's state is read twice. Python uses its launcher twice if there is a run to replace, so `srun` may queue
twice, and `start` waits for the first.

**Found later.** Two refusals still came after the deletion: `--ports` that were all taken, and with a `launcher` a model too large for several machines.
Both are now checked first, and are cases of the same tests. For the second, each machine takes the others to be like itself, so a small one among large
ones may refuse a run that would fit. Its message says to remove the old run first. Two more are [in another entry](overwrite-left-neither-run.md).
