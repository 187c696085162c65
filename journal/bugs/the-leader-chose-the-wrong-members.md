# The leader chose members with which the run could not go on

**How it showed.** In four ways, none with a wrong result.

1. A run that needs two machines had its leader cut off from a follower and a spare. It committed nothing for as long as the cut lasted.
2. A spare whose `--duration` the run had passed since the last commit made all survivors of a loss drop their work.
3. So did the loss of a shorter launch while all saved at its end.
4. A machine whose rank had died twice stayed out until the next commit, which may be the end of the run.

**Found by.** Two independent searches of the cluster under faults. The third was only a lead of theirs, which the simulation then showed.

**Cause.** 1: the other side of a partition was looked for only among those already chosen, which were the leader and one more. 2: a launch's end was compared only with the commit.
3: a recovery took over the agreed ends of windows, but not the end of the epoch itself. 4: a quarantine always lasted until a commit, so that no fault could stop the run by coming back.

**Fix.** 1: the other side takes in all that were cut from the same machines. 2: such a launch is only a last resort. 3: an end that the survivors have reached stays one.
4: a machine may come back twice within a window, once the run takes new steps. One that could not save its window still waits for the commit.

**Test.** The simulation's `partitions.rs`, and the last three tests of its `keeping_work.rs`.

**Cost.** A machine with a lasting fault can cause two more recoveries in each window.
