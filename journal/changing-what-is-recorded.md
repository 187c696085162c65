# What is recorded can change within a store

**Decision.** Samples are kept under the checksum of their variable's name. Lists of events give whatever was recorded. Whatever counts events refuses a span in which their recording changes, and names the time.

**The problem.** A section knew its variable by its place among the recorded ones. Recording `g_ex` from some time on would move the numbers of `g_in` and of all weights, and a follower would then print
another variable without noticing. About thirty places also took from the run header whose spikes are kept.

| option | |
|---|---|
| a number for each stretch, given to the reader | A follower does not know the stretches to come |
| numbers in the order of first appearance | The engine would need the run's past |
| the checksum of the name | **Chosen.** It takes four more bytes a section. A reader also accepts the old number, since no store has both |

The thirty places stayed as they were: `Store::as_recorded` gives them a log whose header describes their span. A change says since when its recording holds, so a run that never changes it reads nothing more.

Taking only the last stretch was considered for exports and reports. A file that silently lacks the earlier spikes is worse than an error that gives the option.
