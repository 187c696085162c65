# A run on another host that could not write seemed dead

**How it showed.** While a disk was full, `status` on another host said `stopped` of a live run, and `remove --force` deleted it. `status` said the same of any run elsewhere if its own clock was a minute ahead.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** A heartbeat is a new file, which takes room. And `status` took one look, and compared a date with its own clock.

**Fix.** A machine whose heartbeat fails touches the old one, which takes no room, and moves its `ctime`. `remove --force` watches for that as for a new heartbeat, and compares no clocks. So does `status`, for three heartbeats, if all machines seem silent.
A frozen file system and a full bucket take no touches either. So before it watches, `remove --force` writes a probe. The first holds that up until it thaws, and the second fails it, which ends the command.

**Test.** In the simulation, `presence::so_it_is_to_one_on_another_host_until_it_has_died` and `a_run_is_running_to_an_observer_whose_clock_is_ahead`. Also `absence::a_heartbeat_that_cannot_be_replaced_is_touched` and `silence_in_a_full_bucket_is_no_sign_of_death`.

**Cost.** `status` takes 3 s for a run in a directory whose machines were killed on other hosts, or are suspended. So does `list`, once for all its runs. In a full bucket, such a run can be removed only after something else.

**Found later.** `list` at first watched each run in its turn, and took 16 s for 320 runs that had been killed, or 19 s for 640 of which 12 had been. Now it looks at all runs once, and then again at those that were silent: 5 s for either.
`prune` and `diff` do not watch a run again, since `prune` spares one with a silent machine anyway. The test is `presence::silences_are_watched_together_and_a_sign_of_life_is_not_missed_meanwhile`.

**What is left.** A machine that is cut off from the store leaves it exactly as a dead one does, so no look at the store can tell them apart, and a machine that runs alone listens to no other host. That is the question which `--force` leaves to the user.
A lock does not help, since a server drops that of a client which it cannot reach, and keeps that of a paused one. Nor would a call to the machine's port, where the whole host is cut off.
So `status` says of silent machines that they may be paused or unable to write. That goes for a full bucket too, but no longer for [a frozen file system](a-frozen-file-system-hid-a-live-run.md). The expected failures are in `tests/known_issues/test_live_runs.py`.

**Looked at again,** without a change. A state `silent` of its own would be that of every job which a scheduler has killed, for good, and scripts that requeue `stopped` runs would miss them. `unheard_machines` tells the same.
For `--force` to want more evidence, there would have to be some that a dead host gives and a cut-off one does not. Both give none, so it would have to refuse every killed run, or ask for a second `--force`.
For a host that is cut off only from its store, [there is such evidence](a-cut-off-run-was-removed.md).

**An expected failure that passed by chance.** On a busy host, `remove` saw the machine of that test as live in 4 of 48 tries. Its failing writes were slow enough to show themselves by a lock.
The test now fails its locks too, as a cut does, and the run was then removed in 96 of 96.
