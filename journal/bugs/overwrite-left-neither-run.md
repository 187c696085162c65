# `--overwrite` left neither run if the ranks could not start, or the parent vanished

**How it showed.** Under `ulimit -n 32`, `--overwrite --ranks 48` removed the old run, and then could not start its ranks. With `--from`, a parent that was removed after its check did the same.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** The ranks were started, and the parent's state was copied, only after the removal.

**Fix.** If there is a run to replace, the checks start the ranks, test the store beside them, and end them again. They also count the links of the first plan against the limit on open files. A fork copies its parent's state and its lists beside the old run, and takes all that its header says of the parent.
Only then does it remove the old run, and it creates its own at once. With a `launcher`, Python has one local command do all that between the checks and the launch, in the place of a removal of its own.

**Test.** `overwriting::a_launch_that_cannot_start_its_ranks_keeps_the_old_run` and `a_parent_that_is_removed_once_the_old_run_has_gone_is_not_missed`, and `test_a_parent_that_is_removed_while_the_launcher_queues_is_not_missed`.

**Cost.** The ranks of such a launch start twice. For a moment the store holds the old run and the new one's copies.
