# A stop lost its work with the leader

**How it showed.** The leader was killed, and the others were stopped: just before, just after, or while they waited for `--min-machines` under a new leader. They exited with 75 and committed nothing.
With a large state that can be the whole run.

**Found by.** An independent search of the cluster under faults, and a second one for the stop just after the death. That the leader could die during a stop was known.

**Cause.** Only a leader whose own epoch had failed knew that there was work to save. A machine that had paused for a new leader counted as no member, and one that was asked to stop never took over.
Three more ways to lose the steps showed on the way. A lack of memory was remembered after it had ended. A recovery that built or loaded for 25 s counted as making no progress.
And if no rank could keep its neurons under the new plan, the last window ended before the steps that had been taken.

**Fix.** The leader works out from the heartbeats, each time anew, whether there is work to save, and assumes so until it has heard from all members. Any member with unsaved steps stays, and takes over if need be.
A last window never ends before the step that the run had reached. The time in which ranks work on a recovery counts as progress.

**Test.** The simulation's `stops_with_losses.rs`, and `a_stop_commits_the_survivors_steps_just_after_the_leaders_death_and_under_its_successor` with real processes.

**Cost.** Such a stop takes as long as the recovery and the save. That also holds if the leader leaves while it still builds, and another machine has taken its first few steps.

**Found later.** 18,000 fresh schedules of stops showed four more gaps. Steps that only some of a machine's ranks had taken since the commit went unnoticed. A newcomer that took over as it was stopped dismissed machines that it had not heard yet.
A stop waited for a machine that could not use the store, for the sake of `--min-machines`. And such a machine, once left out, prolonged its own stop by the progress of others.

A tester of this fix found that it made a stop last for ever between two machines that were cut apart and needed each other's memory. It waited for the one in quarantine, and each new try counted as progress.
Now it does not wait for those, and progress counts in at most five epochs (`a_stop_ends_between_two_machines_that_need_each_other`).
Likewise, machines that could write no part took over from each other, and each waited 25 s. An epoch that follows a whole grace without progress now earns no time.
The same tester showed that a pause of 3 s lost the window if the machine's memory was needed. A stop now waits for one that has only just fallen silent.

**Left open then.** Survivors without room for the lost neurons, a spare that left too soon, and a long `--timeout`. [A later fix](a-stop-needed-room-for-the-whole-model.md) has those.

**Tried in vain.** All on paper. Taking turns through the store would save and load the state once for each shortest delay. Computing all neurons again in parts, from the kept spikes, takes longer than the work that it saves.
Going beyond `--memory` helps only where that is lower than what the host has, and breaks the promise that a machine stays within it.
