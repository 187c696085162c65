# A sweep differed from the launches that it stands for

**How it showed.** A sweep over the models of runs with different seeds ran them all with seed 1. It was refused once its parent was removed or its list deleted, where a single launch goes on.
With `--overwrite` and a shorter duration it retired runs that were right. In one of several tasks of `srun`, each of its runs failed.

**Found by.** Independent searches of the clients and of the operator's tools.

**Cause.** A sweep decided its seed once, and looked for earlier runs in its own folder, which holds none. Its processes inherited the variables of the task.

**Fix.** Each point has its own seeds. The stores below the folder stand in for a parent or a list. A run that is right to its own end stays, and its row fails as it does without `--overwrite`.
A sweep's processes get no number of a task.

**Test.** `tests/package/test_sweep_sources.py`, and `a_row_ends_with_the_sweep_however_far_its_run_has_gone`, which had expected the retirement against the manual.

**Cost.** A shorter sweep needs another folder.

**Bugs of the fix.** At first the folder's first store stood in, whichever it was. Testers of the change got another trial's row that way, and another point's list. Now only a point's own runs stand in for its list, and only
forks of that parent for its seed. If they disagree, among themselves or on the state that they began from, the sweep is refused.
