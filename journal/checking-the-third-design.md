# Checking the third design from outside

**Decision.** The check on real machines now compares all that a client can read: spikes, samples, recorded weights, and the plastic weights of live
commits. Its models have every kind of state, and its faults are aimed at leaders and at moves of neurons. **The final binary, of c2ef0af, went through 127 faults with no wrong spike,
sample or weight, no lost commit and no hang.** So did that of 77a53db, through 192 faults of more kinds. Between the two lie only three fixes to stopping, which these checks called for.
Of the final binary's 50 stops, 49 committed all that each machine had reported. In the other, one machine got its signal after the leader had left. One promise about timing said a little
more than is true, and the guarantees were reworded.

**The problem.** [The earlier rounds](checking-from-outside.md) had static synapses, one rank a machine, S3 alone, and no handovers, and compared only spikes. A weight that
a recovery loses may take seconds to change a spike, and a wrong sample never does. This round was again made by someone who had written none of the program.

## What is recorded now

Every table that Ranvier prints begins with the step. So the follower and the ranged readers of spikes now take any of them, and one check serves all.

Weights were harder, since a store keeps only the last. The options:

| | |
|---|---|
| compare only the last weights, and the recorded ones | misses a live reader that mixes two commits, which is the promise most likely to break |
| give both runs the same `--window`, and read the undisturbed one live | does not test windows by the clock, and hits the right commit only by luck |
| **run the model again, and stop at each step that a reader named** | costs a second run. Chosen |

That second run resumes at every stop, so it could share a fault in saving with the run under test. So the last weights are compared with the run that never stopped.
Eight more falsified records in CI show that the new checks can fail.

`tools/faults/models.py` has the two networks, of 24,000 neurons. `areas` has all four rules of STDP, short-term plasticity by source and by synapse, failing synapses, and equations under two
solvers. `sheet` has masks and delays by distance. In both a hot spot moves every 2.5 s. The first try solved all equations by `rkf45`, and the undisturbed runs would have taken longer than the faults.

To strike a move, a script on each machine followed a timetable. It provoked a handover, by killing and relaunching one machine or by busy loops, read its own run's progress, and struck
when the new epoch was announced. Each machine worked out the victim for itself, so once two were struck together. The log proves the aim: all 36 aimed faults lie between the record of an epoch with a
handover and that epoch's first commit of its own, at most 0.4 s after the record.

## The first pass

Four runs of efa835f had 33 to 38 faults each, on S3 and CephFS. Their records were lost with the machine that held them. The checks are known to have passed for two, and nothing is known of the other
two, so nothing below rests on that pass. It found two things, which 9e3a7c5 fixed:

| found | in the second pass |
|---|---|
| Windows took 11 to 25 s when a rank had no neurons under a forced `--placement`, or a new epoch inherited a wide lead | No window of runs A and C took over 5.6 s. No plan of theirs left a rank without neurons, so run E was made to: its 42 windows beside such ranks took 3.0 s in the median, and at most 5.1 s |
| `status` said "waiting ... as a spare" while the run was running | In none of 9,800 answers, although machines that stood by took the lead again and again in runs B and D |

## The second pass

The binary's SHA-256 begins with `2848482b65eb0169`. Each run had six VMs of 2 cores on shared hosts, with round trips of about 3 ms. Two Cephs had three VMs each, and runs A to D went side by side for 24 minutes.

| | A | B | C | D | E | F |
|---|--:|--:|--:|--:|--:|--:|
| network | `areas` | `sheet` | `sheet` | `areas` | `areas` of 15 neurons | `areas` |
| store | S3 | S3 | CephFS | CephFS | S3 | S3 |
| `--placement` | `area` | default | `area` | default | `area` | `area` |
| other options | `--ranks 2 --min-machines 3` | | `--min-machines 3` | | `--ranks 3` | `--timeout 30` |
| process killed | 14 | 12 | 13 | 12 | 5 | |
| a rank killed, or four machines at once | 2 | 2 | 2 | 2 | | |
| power cut of one machine | 4 | 3 | 3 | 3 | 2 | |
| destroyed, and later replaced | 1 | 1 | 1 | 1 | | |
| paused | 7 | 6 | 7 | 6 | 1 | 2 |
| cut off from everything, or from the store | 4 | 4 | 4 | 4 | | 1 |
| partition | 2 | 2 | 2 | 2 | 1 | 1 |
| cut in one direction | 4 | 4 | 4 | 4 | | 1 |
| SIGTERM to one or all | 4 | 4 | 4 | 4 | 1 | 1 |
| power cut of all | 1 | 1 | 1 | 1 | | |
| UDP blocked, or a fault of the store | 4 | 4 | 3 | 3 | | |
| **faults** | **47** | **43** | **44** | **42** | **10** | **6** |
| that struck the leader, alone or with others | 14 | 23 | 15 | 22 | 4 | 4 |
| that struck a worker or the leader in a handover | 20 | 11 | 15 | 12 | 4 | |
| in which neurons changed their machine | 20 | 2 | 15 | 6 | 4 | |
| epochs | 144 | 83 | 121 | 98 | 25 | 6 |
| biological seconds | 166 | 452 | 182 | 486 | 39 | 15 |
| spikes, millions | 24.4 | 68.6 | 30.0 | 68.0 | 0.01 | 2.3 |
| different sets of weights read | 110 | 104 | 110 | 114 | 21 | 15 |
| a window, median and worst, s | 1.8, 4.0 | 2.9, 11.7 | 2.0, 5.6 | 1.6, 4.8 | 2.4, 5.1 | 1.1, 2.1 |
| from one machine's loss to the next commit, median and worst, s | 4.6, 6.0 | 5.9, 11.4 | 5.1, 9.6 | 6.7, 8.4 | 4.8, 7.9 | |

A fault of a store is counted in both of its runs. Of the 47 handovers that were struck while they moved neurons, 40 never made a commit of their own. With default options mostly one machine computed and five stood by, so many
handovers of B and D moved nothing.

Most faults were made on the machine itself: cuts were firewall rules, and a power cut was a cut and a kill, of the CephFS client too. Five in each of A to D came from outside the VMs: a leader destroyed, a partition, a one-way partition, a pause
and the power cut of all. In A and B that last one included the three machines of the store, whose unsynced writes were dropped.

The check of run A printed one complaint: the next commit came 35.4 s after that power cut, against a limit of 30 s. By the log it was 34.5 s, and 36.8 s in B. The machines were relaunched only after 24 s, so the complaint is about the timetable and not the program. The limit was left as it is.

### What was found

- **A stop may commit only the window that is being saved.** In one of 18 stops, the machine that computed had reported 482,890.6 ms just before the signal, and left with 482,743.3 ms committed. That cost about half a second of work.
  By reading, `step_in_progress` names the step after the last finished window, and the ranks had already passed the end of the next. Fixed in 5bf7e0a.
- **Only a broken link makes a killed process known in half the timeout.** A machine that computes alone has none, and took the whole 2 s, eight times of eight.
- **Much state on one machine makes long windows.** In B the rank stood still for 0.1 to 0.5 s to save about 50 MB, and a window is 25 times that. It is the documented limit of 4%, but a recovery then takes up to 11 s.
- A partition in D took two epochs and 12.8 s, because the first let in a machine of the other side that had been waiting to join.
- In D the balancer moved neurons onto two machines that stood by and could send nothing. The run noticed that after 3 s, and went on without them.

`no_step_on_partial_input` has little to see when an epoch ends 2 s after the fault. So run F had a long timeout, and in each of its five silences the others stood still for the 5 to 7 s in which they were watched.
The check also takes an epoch's members from `status`, which names the new ones while the old ones still finish the window of a handover. It could then complain wrongly, though it did not.

One slip of the check's own: the record of run E was packed just before its leader exited, so that exit code is missing.

## The repeat after the last fix

The timetable was shortened and given many more stops: of a worker, the leader or all, straight after a report of progress, while loading, and around a handover. Each signal must end in exit code 75 within 25 s,
with a commit at or beyond the last step that the machine had reported. That is asked both of the log and of the machine's last line. On the records of the second pass, this check finds the one known stop and no other.

**5bf7e0a did not pass.** Runs A to D had 179 faults, of which 80 were stops. The short commit of the second pass did not come back, but two other flaws showed, and c2ef0af fixed both. The results of these runs were therefore not compared.

| found | cause |
|---|---|
| 2 stops committed nothing, and left within 0.4 s | A handover began 0.2 s after the signal, and a machine took any new epoch to mean that its window was lost |
| In 8 of 28 stops of all machines, all on CephFS, the window was committed but a machine named an older commit | It saw that the leader had left before it had read the leader's last commit |

**c2ef0af** has a SHA-256 that begins with `13c9fcc6b099555b`. Its three runs took 10 minutes, with the networks, stores and options of the second pass. All checks of `tools/faults` passed.

| | A | C | D |
|---|--:|--:|--:|
| process or rank killed | 16 | 16 | 16 |
| power cut of one machine, or of all | 3 | 3 | 3 |
| leader destroyed, and later replaced | 1 | | 1 |
| paused | 2 | 2 | 2 |
| cut off, cut in one direction, or partitioned | 4 | 4 | 4 |
| SIGTERM to one or all | 17 | 16 | 17 |
| **faults** | **43** | **41** | **43** |
| that struck the leader, alone or with others | 18 | 17 | 19 |
| that struck a worker or the leader in a handover | 11 | 11 | 15 |
| spikes, millions | 13.6 | 15.3 | 17.5 |
| different sets of weights read | 49 | 49 | 50 |
| from one machine's loss to the next commit, median and worst, s | 3.4, 4.9 | 4.1, 7.9 | 4.2, 8.1 |

The 50 stops had 135 signals. 16 stops came in a handover, and 6 just after a rank's death. Every signal ended in exit code 75, after 1.3 s in the median and 3.5 s at worst, and no last line differed from the log.

**The check complained of one signal.** In a stop of all machines in C, one got its signal 1.1 s after the others. They had committed their window and left, the leader among them, and 0.2 s before the signal a new epoch had begun. So the 50 ms that this machine had
computed beyond that commit could no longer be saved, and it left at once. The signal found no window in progress that could be committed, but the check was left as it is.

No stop of these runs fell in the moment before a handover, where 5bf7e0a had failed. So that was tried with three launches on one machine, by sending the signal while the handover's record was being written.
5bf7e0a left before the handover's step was committed in 31 of 51 tries, and c2ef0af in none of 50. These launches were too brief to report much progress, which is why they were held to that step.

Two limits remain, by reading. Ranks report their step every 250 ms, so a stop may not wait for a window that began since. And a machine that is loading, or stands at a window's end, waits for a whole new window, within the 25 s. [Stops have been redesigned since](bugs/a-stop-dropped-its-window.md).

Not repeated: runs B, E and F, faults of the store and of UDP, a machine that loses only the store or only what it receives, too few machines, and the exports and reports. Without run F, `no_step_on_partial_input` had little to see.

## A test that was wrong, and MPI

`make test-slurm` failed with "KILL has another digest". It rounded the killed job's last commit up to a whole ms before it made the undisturbed run, and windows now end at any step.
Four stores that ended between two ms had the digest of a run to the same step, and none that of the rounded one. So the test now compares at the very step. Someone else checked that change,
and closed three older ways to pass without proof: two empty digests, a store without spikes, and a job that seemed to have gone on only through the rounding (2f2da4d).
`make test-slurm` and `make test-mpich` then passed with the code of c2ef0af.

## The promises

The outcomes are those of the second pass, unless they name the repeat. "Record" names the check of `tools/faults`, "log" means that it was read from the log's times and reasons, and "not seen" that it was not checked from outside in this round.
Rows without a source are from [the guarantees](../docs/guarantees.md), which name their tests.

| promise | how | outcome |
|---|---|---|
| **Results** | | |
| The same spikes on any machines, ranks, threads, plan, windows and CPU, across crashes (design 1, README) | record: `same_spikes`, `readers_get_the_commits` | kept. All processors were AMD EPYC |
| The same with equations, space, short-term plasticity and failing synapses (equations.md, short-term.md) | the same, with those models | kept |
| The same weights, to the last bit (plasticity.md) | record: `same_weights` | kept |
| The same samples, traces of weights and histograms (results.md, plasticity.md) | record: `readers_get_the_commits` | kept |
| A new plan changes no spike, and a fault during a move falls back to the last commit (design, clusters.md) | record and log | kept |
| The same under MPI and either exchange, and with NMDA (design 1, clusters.md) | not seen | `every_way_to_exchange_gives_the_digest_of_tcp`, `no_layout_changes_a_spike`, `payloads_in_flight_outlive_kill_9` |
| A change between runs, a trial and a `--from` outlive a crash (changes.md, command-line.md) | not seen | `a_run_that_is_killed_after_a_change_resumes_with_it_on_several_machines`, `so_do_schedules_that_change_the_model_while_machines_of_the_first_launch_live`, `a_trial_outlives_kill_9`, `test_a_fork_is_resumed_only_from_its_parent` |
| **Durability** | | |
| What was called committed stays so, and nothing is lost or repeated (design 2) | record: `commits_last`, also through a power cut of all machines | kept. On S3 the store lost power too. On CephFS only the clients did |
| A run outlives a gateway, and a member of the store (clusters.md) | record | kept |
| `verify` is safe beside a live run (command-line.md) | record: `commits_last` | kept |
| Damage is found and repaired, and a lost log refused | not seen | `damaged_parts_are_named_withheld_and_repaired`, `a_log_that_is_lost_from_its_end_is_noticed` |
| A live or paused run is not removed or overwritten (runs.md) | not seen | `a_live_or_paused_run_is_not_removed_but_a_killed_one_is`, `test_overwriting_on_s3_spares_a_live_run_and_a_neighbour` |
| **Readers** | | |
| Rows come in order, once, and only from commits (design 3, results.md) | record: `readers_get_the_commits`, `commits_last` | kept |
| `--follow` may begin before the run, and lasts through crashes and resumes (command-line.md) | record: `the_run_finishes` | kept |
| Live weights are all of one commit, which the command names (plasticity.md) | record: `same_weights`, `commits_last` | kept |
| Exports, statistics, reports and `diff` work on such a store (results.md, runs.md) | by hand, at the end | kept. All four stores of A to D gave the undisturbed statistics, a report and three exports. `diff` found A and B the same as undisturbed, and so were 604,515 exported rows of A. The contents of the other files were not compared |
| An export appears whole or not at all; Python's readers (results.md) | not seen | `test_an_interrupt_leaves_nothing`, `test_a_live_run_is_followed_window_by_window` |
| `status` says whether the run is running or waiting, and why (command-line.md) | by reading the record | **broken** in the first pass, kept in the second. It says `running` until a loss is suspected |
| **Going on** | | |
| No step on partial input (design 4) | record: `no_step_on_partial_input` | kept, as far as positions once a second can show: see run F |
| The run finishes once faults stop, and no machine gives up (README) | record: `the_run_finishes` | kept |
| After a loss, the leader's too, the next commit takes 2 to 4 s, a rebuild and a window | log | kept: the new epoch began after 0.7 to 2.5 s, and once after 4.0 s on CephFS. A rebuild took 0.1 to 1.4 s |
| A killed process is given up in half the timeout | log | 0.7 to 1.2 s in 29 kills. **Not for a machine that computes alone** |
| A window lasts about a second, or as long as saving needs | log | **broken** in the first pass, kept in the second: see the table |
| One side of a partition goes on, also of a one-way one | log | kept |
| A machine that returns or is new joins after the next commit | log | kept, loosely: from its launch 2 to 5 s in the median and at most 9.3 s, which was mostly one or two commits, and once five |
| A join or a new plan computes no step twice | log: such epochs have a handover | kept, in all 252 |
| If all machines fail, the same command resumes (README) | record and log | kept: a commit 8.7 to 13.3 s after the relaunch |
| A rank that dies is started afresh (command-line.md) | log | kept |
| Losing a machine that stands by costs nothing, unless it leads | log, with default options | kept: none of 16 ended an epoch. On CephFS its power cut still stalls the store, for 4.4 s between commits |
| With fewer than `--min-machines` the run waits | log, with 2 machines left of the 3 that it needs | kept |
| A store that is slow or away evicts nobody | log | kept, through a lost member and a stall of 11 s |
| A machine that loses only the store is given up after 16 s | log | 15.8 and 16.6 s on S3; 20.5 and 21.4 s on CephFS, which stalls meanwhile |
| Without UDP nobody is evicted, and a loss is found after 8 s | log | nobody evicted in 20 s. Then 7.8 and 7.9 s on S3; 3.4 and 14.3 s on CephFS, which stalls meanwhile |
| With its settings, CephFS stalls for about 4 s, and an evicted mount comes back (clusters.md) | log | kept: the longest recovery from one machine's loss was 9.6 s, and paused clients joined again without a new mount |
| A brief pause ends no epoch | log, for a pause of 1 s | kept |
| Repeated pauses, hung threads, spares, a full store, two launches, other durations, ranks that keep dying, clocks that disagree | not seen | the tests in the guarantees, and `tests/under_faults` |
| MPI ends the job and names the rank; Slurm requeues (clusters.md) | not seen | `make test-mpi test-mpich test-slurm` |
| **Stopping** | | |
| SIGTERM commits the window in progress within 25 s, and exits with 75; the others need no timeout | record: `the_run_finishes`, and log | **broken** in one of 18 stops, and in 2 of 80 after the first fix. Kept in the repeat's 50, but for one signal that came after the leader had left. Each exited with 75 within 6.6 s, and the next epoch began by the time it had left |
| Exit code 0 means finished, and a run may resume with another duration (command-line.md) | record: `the_run_finishes` | kept |
| A run with fewer machines says so (command-line.md) | by reading the record | kept |
| Ctrl-C leaves no process; sweeps and PyNN scripts resume (sweeps.md, pynn.md) | not seen | `ctrl_c_leaves_no_process_and_a_store_that_resumes`, `a_sweep_grows_without_touching_its_finished_runs`, `test_a_script_with_a_store_resumes_on_other_ranks_and_each_segment_has_its_own_noise` |
| **Other claims** | | |
| Speed, memory, the agreement with NEST, and refusals of bad input (README, performance.md, validation.md) | not seen | they are not about faults: see their pages |
