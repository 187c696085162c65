# A reader says what it does not know

**What stands.** No reader guesses why a run is short. Each says how much of the asked time it has. `status` and followers name the later end of any earlier launch.
`verify` checks every run of a store, and names what it cannot check. This replaces the first half of [the fix for a lost last record](bugs/a-lost-record-without-a-copy-went-unnoticed.md).

## The problem

A run that had lost its last commit, together with the copy, read as a shorter run without a word. So did any stopped run: `status` knew that it had 10 of 20 ms, and `spikes` printed 10 ms.
The earlier fix refused such a store if the folder `log` was more than 10 ms newer than all of its files. That sign was absent on S3, in any later copy, after the removal of another run, and if the
state before the commit was still there. It had also refused a sound backup, and made the tests of exports fail on a slow host.

Three other entries of the known issues had the same form, in which two situations leave the same store:

| these two look alike | tried once more | so |
|---|---|---|
| a lost last commit, and a kill just before it | The window's parts are there in both cases. They cannot make the record anew, since nothing says that all members had written theirs | every reader says "this run has 10 of the 20 ms that were asked for" |
| a long launch that is down, and one that was given up for a shorter one | A follower that waits for the longer end hangs for good after each run that a user has cut short | `status` and followers say "an earlier launch asked for MS" |
| a host that is cut off from everything, and a dead one | The heartbeat, the lock and the knock all need a path to that host | `status` says "stopped, or cut off" |
| a change of format 2, and an abandoned one that a mirror has kept | Only computing the run again tells, and this release has other numerics | `verify` says that the change cannot be checked |

## The choices

- **A line on stderr, and no error.** A short run is a right beginning of the whole one, and live runs and backups must stay readable. A read that ends within the committed time has all that it asked for, and is silent.
- **In Python the line is no `warnings.warn`.** A script under `-W error` could then no longer read a live run. Each sentence is said once for a run, so a loop that polls gets a line for each commit at most.
- **Each epoch carries the furthest end so far.** Looking at all epochs would have `status` read the whole log, which [checkpoints](log-checkpoints.md) exist to avoid. Only runs before format 6 are read whole for it.
- **`verify --repair` also mends retired runs.** Otherwise the command would fail on damage that no command can mend without a `restore`. In a trimmed run it checks what was kept.

## What the deleted guess had protected

A launch never relied on it. It refuses a log whose last state is missing, or that lacks an epoch with parts, and it writes under a new epoch. So no histories mix, as before. `verify` still fails for the missing state.

But `verify --repair` used to warn of the lost record, and that was the only word that a script's inputs in the lost window would be dropped. It came only where the guess had worked.
Now the launch itself looks for parts with inputs beyond the last commit, and warns unless a script steers it, which gives them again. It cannot take them over or refuse: after a plain kill they were never committed, and the run must go on.

**Tests.** `tests/operating/test_unfinished_runs.py`, and those of lost commits and retired runs in `test_repairs.py`.

## An independent test

Someone who wrote none of this took 1 to 11 records, with their copies, from the end of a script's run of 12. Nine of those stores were read with a warning. The other two had lost just the records of whole launches, and read as `finished`.
Their log is that of an earlier backup, and `verify` and a launch fail for them, so the guarantees now state that limit. No launch or repair went on with a wrong history.

`verify` had three faults beside retired runs. It skipped them if the current run could not be read, and it did not say that one was short. And `--repair` called a corrupt run of an earlier release sound
if that had been copied into the store, since it took all of its damage for parts that `restore` computes. `tests/operating/test_damaged_runs.py` has these.

Of about 50 command lines with control characters in a name, a note or a path, only the refusals of the parser printed them. The text files of `ranvier.nest` were the only ones written through a colleague's link. Both are mended.
