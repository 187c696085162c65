# A backup of a live run was refused

**How it showed.** Another tool copied a live run, with its log first. There were three refusals:

| during the copy | then |
|---|---|
| the run committed, and deleted the state that the copied log names | a launch: "the part is missing" |
| an epoch began, after `log-copies` was copied | `verify --repair` and a launch: "has lost the end of its log" |
| a script gave an input and began a stage, after `inputs` was copied | the same, also with `log-copies` last, as the manual says |

**Found by.** Independent tests of the operator's tools.

**Cause.** Parts that are later than the log also show that a log has lost its end, and Ranvier refused all such stores. With early copies the two are the same, file for file. So no check can tell them apart, and the treatment has to be right for both.

**Fix.** A launch that finds its last state missing repairs the run first. That gives the committed bits in both cases. Only if a script's inputs lie beyond the log, and no later copy shows a backup, does a plain launch still ask for `verify --repair`.
Later epochs are *given up* by a small mark. A launch writes it if the copies are later than the log, and `verify --repair` always does. New epochs take the same numbers and overwrite what has the same names. Until then readers warn that the run had gone further.

| option for the later parts | |
|---|---|
| the repair deletes them | Whoever has lost a log, and repairs before they restore it, loses the spikes of a week |
| the launch deletes them | A paused machine could delete a name that the new epoch has used since |
| epochs without members skip their numbers | The collector then takes the parts for orphans, and the lost records no longer fit in |
| taking over all copies, whatever they lack | A window without its inputs cannot be computed, and so no later state can |
| a mark | **Chosen.** It deletes nothing |

**A race that the first fix had.** Three machines resumed a backup, and in one launch of about twenty one of them failed while it loaded the state. Any growth of the log had excused a missing state, as that of a live run, and here another machine was putting records back from their copies.
Now only a new state excuses it. A machine that finds the state missing later, as one of a late wave can, repairs the run too, and joins it anew. 120 launches then passed in a row.

**Tests.** `tests/operating/test_backups.py` copies a loop in all six orders of its parts, and resumes a run on one machine and on three. Two older tests asked for the refusal of a launch that lacks its state. They now ask for the warning and for the right digest.

**Cost.** None for a sound store. Parts of epochs that the run never reaches again stay until it is deleted. Each machine of a launch begins to compute the state, until one has written it, and the network has to fit on one machine, as for any repair.
