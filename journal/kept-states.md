# A kept state is a commit's state that is not collected

**Decision.** `--keep-state-every` and `--keep-state-at` are options of a launch. The leader writes them into its epoch, the ranks end a window at each such step, and that window's state stays.
Each commit sums up the kept states so far, as it does the totals.

**The problem.** A fork or a replay from an earlier time computed the run again from its start. For the last second of a run of 100 s that is a hundred times the work, on one machine.

**Options.** These were reasoned about, and only the choice was built.

| question | options | choice |
|---|---|---|
| Who asks | the model's `record`, or the launch | The launch. In the model it would reach all machines and all resumes for free. But it could then not be added to a run that exists, and each of thirty forks would inherit it, with gigabytes each |
| How a collector knows | read each state's commit; list them in the log's checkpoints; or carry them in each commit | In each commit, as runs of evenly spaced steps. The first costs a search of the log for each state after each commit. The second would let a bad checkpoint delete data, where now it only costs time |
| May the log refuse a window that passes such a step | yes, as for `--window`; or no | No. After a loss a new leader may have other options, and the survivors' windows are already saved. The launch warns of any state that it was asked for and that is missing |

Ranks give up a state that is still waiting when they take the run's last step. They do not while a kept one is uncommitted. A window by the clock is left out if a kept one is near, so a large state is not saved twice in a row.

A failed epoch can leave parts at a kept step. The collector reads that step's commit only if the parts lie in more than one folder.

A replay that begins at a change of the model first builds the earlier model, and then makes the change. That costs a restart of its engine, but it takes the same path as a replay from the start.

**Measured,** on a busy machine.

| | |
|---|--:|
| the last 100 ms of one neuron in 10 s of COBA, from the start | 0.26 s |
| the same, with a state each second | 0.03 s |
| `plan` for two states of 75M synapses, most of them plastic | 784 MiB |
| what they took | 798 MiB |
| 4 s of COBA with 4,000 kept states | 13.6 s |
| the same with 4,000 windows, and none kept | 17.6 s |

So the collector's longer listing does not show at 4,000 states.

**Left.** A stage that is edited in a repeated script is still computed from the run's start, since the new run needs parts of its own for all earlier windows. Those could be copied.
No command frees only the kept states. A sweep has no option to keep states.
