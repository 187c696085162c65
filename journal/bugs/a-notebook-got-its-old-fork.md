# A notebook got the fork of its old warm-up

**How it showed.** A cell ran a warm-up for 2 ms and forked it, with a path as `start_from`. After the 2 was changed to 4 or to 1 and the cell was run again, it
got the fork from 2 ms, with at most a warning.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** `time_meant` let a fork go on that this process had launched before, so that a script could take it further after extending its parent. And a path
meant the furthest end that had been asked of a run, so a shorter warm-up went unnoticed.

**Fix.** A path means the end that was last asked of that run, and a fork that began elsewhere is refused. The calls of an edited cell are exactly those of a script
that takes its fork further, so one of the two has to say more. The script does: it gives the `Run` from which the fork began, or `rv.open(path)`.

Two cases resume as before, since that is what is promised of them. One is a fork of a run that this process has not made, as on the command line. The other is a
script's `Simulation`, which goes on from where its store began if the parent has gone further. In an interactive session, where a cell may have been edited, it is refused too.

**Test.** `test_a_notebook_does_not_get_the_fork_of_its_old_warm_up` in `tests/package/test_parents.py`. `test_a_fork_goes_on_after_the_same_script_has_extended_its_parent`
demanded the old fork for a path too, and now shows the ways that remain.

**Cost.** `rv.run` refuses to take a fork further by its parent's path once the same process has extended that parent. It also refuses a new fork by a path just after
a launch that asked for less than that store holds.

**Since then** those guesses and their tests have given way to [a rule](../a-launch-names-its-inputs.md).
