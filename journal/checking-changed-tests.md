# Checking the tests that were loosened or deleted

Between 7a0b10e0 and dba2d284 several tests got a wider tolerance or another workload, and some went. Someone who wrote none of them read each against its history.
The Rust ones were read, and not run with planted faults.

## Tolerances

| test | change | verdict |
|---|---|---|
| the engine against its reference (`reference.rs`; cdfb434c, b2d9c081) | each step allows 16 ε of the distance from rest more, which leaks away with the membrane | **Sound.** The second change replaced the first. At 20 mV from rest and 100 steps to a time constant it adds 7 × 10⁻¹² mV to the 10⁻⁹ that was allowed. It matters only thousands of mV away, and spikes must still be equal |
| NEST's `brunel_exp_multisynapse_nest` (8c95e34c) | 975 spikes of about 2,300, where the other examples get about 580 | **Weaker.** The reason was right: each neuron draws the receptor of its drive, and its rate follows that. Both simulators now get the same draws, and the usual tolerance is back |
| PyNN's COBA (20172430) | the median of five seeds within 10%, for one seed within 15% | **Weaker in part,** since two of five networks could die out unseen. Now four of the five must also be within 15%. The script's own seed dies out, at 1.3 Hz, and eight others gave 12.8 to 15.0 Hz for NEST's 14.4 |

## Workloads

| test | change | verdict |
|---|---|---|
| the seeded schedules (`schedule.rs`) | every seventh seed has only 600 bytes for kept spikes, and their chunks vary | **Sound.** No seed, fault or promise went, and the schedules must reach ten more outcomes. Kept spikes did not exist before, and such a seed takes the rollback that all took then |
| the long save (`stops.rs`; 4524f25b, b08da512) | the slow machine has most ranks | **Sound.** Its look after 60 s had moved to 30, and is back at 60, or 120 on one machine. The assertions are the same |
| two machines that cannot load (`lopsided.rs`; 1a734570) | the victim loses a rank of its own | **Sound.** Survivors no longer load, so the old fault had stopped meeting the handicap. The kill stands beside them with the old limits, for eight heirs of each kind |
| the dead end (`lopsided.rs`; a2a58048) | eight seeds, of which those must meet it whose first neuron is not the leader's | **Sound.** The order and the limit are the old ones |
| a fork beside a dead copy (`forks.rs`) | in one of four cases the launch may turn to computing the state again | **Sound.** A fork now names its time, and the parent has dropped that state during the wait. The limit is the same. The simulation cannot follow it further, and the tests with real processes compute such states |

## Deleted tests

| tests | verdict |
|---|---|
| backups that are put back under a paused launch, repair or removal (59f79dc4) | **Weaker.** The guard went with them, and the bug came back. Both [have been restored](bugs/a-paused-process-damaged-a-backup-again.md) |
| a follower and a shorter launch (5add2241); single precision with a unit, a swept initial value, and a swept list (dccf71e1) | **Weaker.** These expected failures went, and their bugs stayed. Three are expected failures again, and the swept initial value passes. Three passing tests of single precision went with the guess that they tested, and are not back |
| a parent that is removed while its fork overwrites a run (ae47f33b) | **Was uncovered.** `tests/package/test_overwriting.py` has it again |
| a sweep over stores that were copied over each other | **Was uncovered.** The same file has it again |
| following a store whose run is replaced | **Covered,** by `a_launch_and_a_follower_end_when_their_run_is_retired_and_a_reader_does_not` and `a_follower_ends_when_its_run_is_removed` |

## Tests that the fixes of numerics 8 replaced

The same reader checked these, by reading.

| tests | verdict |
|---|---|
| Clopath's depression with the default delay | **Stricter.** It is held to NEST's weight with room for its history, to 10⁻⁶ where it was 0.005 |
| BOLD and the LFP of a range (`test_signal_files.py`) | **Sound.** They expected the bug's values, and now the rows of the whole signal, with the same tolerances |
| SONATA's misspelt populations | **Stricter.** The same cases must now be refused |
| lost or torn records (`lost_log.rs`, `retiring.rs`, `checkpoints.rs`, `fixture.rs`) | **Sound.** They lose the copies too, and assert the same |
| a removal of retired runs that is cut short (`runs.rs`) | **Sound.** Its leftovers go with a second removal, since a collection no longer deletes a run. Runs must still be whole or gone |
| repeated scripts, and the table of a sweep | **Stricter.** The exception for trimmed runs is gone, and an extension must keep the earlier table |

A second independent reading took the fault tests that the fixes of stores changed. It found `trimmed.rs` as strict as the tests of trimming, but that no longer asserts the error for reading a trimmed run.
The tests of real processes now draw the same faults in each run, unless `make soak` gives them another seed.

## The tests of the fixes of stores, against the last release

We ran `keeping.rs`, `mending.rs`, `pausing.rs` and `trimmed.rs` against the command of dba2d284. Of their 27 tests, 22 failed and one hung. Four passed, and so guard against a regression but show no fix:
`a_paused_launch_changes_nothing_in_a_backup`, `a_paused_repair_deletes_nothing_of_a_backup_that_has_gone_another_way`, `a_backup_of_a_live_run_is_read_though_it_has_copies_of_later_records`
and `it_is_restored_with_its_changes_and_states_and_without_its_parent`. The first two should be made to fail there.

`test_a_sweep_takes_no_run_that_was_copied_over_its_own` now expects a refusal where `--overwrite` used to retire both runs. It still holds that neither run is taken, and that no part is lost.

## A third reading

Another model, which wrote none of these tests, took what the first two had left. It built no Rust, so it only read those tests.

| test | change | verdict |
|---|---|---|
| stops with losses (`stops_with_losses.rs`) | an epoch's first steps are not owed if one of its machines left while it built. That was added after fresh seeds had failed | **Sound.** S1 had this exception at dba2d284, and the test's is narrower: a machine that is killed in its build excuses nothing. What was taken before the first fault, and what a recovery began with, are still owed. 7a0b10e0 did not state the exception |
| the campaign's `trimming.py` | the harness trims, since the command no longer does | **Sound.** For a run and a fork with kept states it left the same files and the same list of retired runs as dba2d284. 30 s of `restore` on f2badacd then restored 7 trimmed runs and 2 whole ones under 56 faults, without a finding. `s3-restore` was not run |
| narrow links beside a quota (`large_parts.rs`) | relaxed twice, before 7a0b10e0 | **Weaker.** Only the first epoch after the fault must have both healthy machines, so a later eviction of one passes. Widening the links before the victim returns is fair, since G8 lets a join wait for a save. See the fourth reading |
| the share of stored synapses (`invariance.rs`) | 30% became 20% | **Restored** by 62403efd |
| SONATA's spikes of another population | three warnings became errors, and two cases name a population that exists | **Stricter.** The warning keeps a case for each kind of file |
| copies of a script under `srun` (`test_copies.py`) | took the place of one case for NEST | **Stricter.** It has four kinds of script, each with a control. It sets all variables of a real step, where the old one set only one |
| `a_row_ends_with_the_sweep_however_far_its_run_has_gone` | a shorter sweep with `--overwrite` must keep a right run, and no longer retire it | **Stricter.** The manual of dba2d284 retires only runs that differ, and fails such a row. The old comparison of digests stays, for a run that does differ |
| times in single precision (`test_units.py`) | expects a refusal, where it expected the late step | **Stricter.** The expected failure has moved to a time that the refusal misses, and its entry says so |
| the export of an empty signal (`test_signal_files.py`) | no SONATA file for a span without a bin | **Sound.** It never read that file, which libsonata could not. The refusal has its own test |
| a share of an earlier release (`coverage.rs`) | must be refused, and no longer pass | **Stricter** |
| four refusals of the NEST front end | deleted | **Sound.** NEST takes those calls, and so does Ranvier now |
| two refusals of PyNN | come at the projection, or in PyNN's words | **Sound** |
| PyNN's random scripts | draw more kinds of edits, so each seed means another script | **Sound.** No tolerance changed. They leave out a new `tau_syn` of an `IF_curr_alpha`, which differs from NEST's for a spike that arrives just then |
| the seeds of a sweep's points (`test_sweep_sources.py`) | a `Run` took the place of a path | **Was weaker.** It has both now |
| forks and sweeps of a bare store (`test_parents.py`, `parents.rs`, `sweeps.rs`) | expect a refusal after the warm-up was lengthened | **Sound.** They had expected the bug, and the unchanged script must still get its fork |
| repeated scripts (`tests/repeating`) | no longer start again between a warm-up and its bare fork, if that warm-up is extended later | **Weaker, by design.** That start used to work and is now refused, which another test asserts. R10 does not promise a start after the launch of a parent |
| a lost last record (`mending.rs`) | a reader must give all spikes, and no error | **Stricter.** `verify` must also fail in every case |
| an operator's random sequences (`test_sequences.py`) | may lose a killed run's last record. A second command is judged by what a paused first has left, and a backup is taken after a repair, without the files of runs whose removal was killed | **Stricter** in its losses, and **weaker** in its backups: none is damaged, or holds a half-removed run |
| `overwrite=True` on an old NEST store | must keep it for the same script | **Sound.** An edited script must still get a new store's results |
| the time of a stop (`stops.rs`) | counts from a failure of the store, if a recovery followed | **Was weaker.** S4 allows that for a recovery within the stop, but the test took any later one. Now that must have begun before the store failed. Asking the store for the last commit is sound |
| a machine that cannot read the state (`lopsided.rs`) | need not be left out if it has no neurons | **Was weaker.** That is right for such a case, but all 16 could have been so. Now most must have neurons |
| a follower in a shorter backup (`following.rs`) | the last record's copy goes too | **Sound.** A real backup lacks both |

**The expected failures.** We ran `tests/known_issues` without its marks, and read each message. All 81 triggers failed with their own bug's, and all controls passed. A control runs the same check as its trigger, so it can fail. These were too lax, and are mended:

- Two tests of lost records took any failure of `status`, even a crash, for a right refusal.
- The tests of a shortage of threads and of root's link took any error for the known one.

One weakness stays: an entry that names several cases mostly has a test of one.

**Two promises.** N15 has the words of dba2d284. So has D5, which has since gained the repair of a flipped bit and of a lost record, and then lost the limit "from its copy". Neither is narrower. Both carry a † for what breaks them.

A second reader took four later changes:

| test | change | verdict |
|---|---|---|
| a run that is cut off (`test_live_runs.py`; acff6823) | its locks fail too | **As strict** |
| an outage of an hour (`s3/tests.rs`; ef2d590f) | the mock answers a read with "no such key" | **As strict** |
| last resorts (`quarantine.rs`; 358f4a1b) | other values of `suspicion` | **As strict** |
| a script that is given again from any line (`repeating.rs`; 358f4a1b, fc18ad82) | expects a refusal at its bare fork, and then no longer asked that to name the fork's time | **Was weaker,** and hid [a bug](bugs/overwrite-hid-the-way-to-an-old-fork.md). It asks for `train@20` again. The refusal itself stays, and is an expected failure |

## Three weaker tests, tightened

A model that wrote none of them made these changes.

| test | now | what that showed |
|---|---|---|
| the backups of `test_sequences.py` | A backup again has every file, as the faults have left them. The repaired one with a loss follows it, and has every file too | No bug. A run whose removal was killed comes back with the backup, as the manual says, and the old check took it for a new one. It must now have the spikes that it had, or be refused until a repair gives them |
| repeated scripts (`tests/repeating`) | They start between a warm-up and its bare fork again. Only that fork may fail, and only for its parent's several ends. The last attempt but one, which has to finish, still begins earlier | Without that exception 2 of 20 scripts failed. It is the expected failure `test_a_script_can_begin_again_at_the_fork_of_a_warm_up_that_it_extends`, which dba2d284 passes |
| the control of the follower (`test_durations.py`) | After its 3 s the launch comes back, and the follower must print exactly the store's spikes | No bug |

## A fourth reading

A model that wrote none of them read every change to an existing test since acff6823. It built no Rust, and planted no faults.

| test | change | verdict |
|---|---|---|
| windows that are saved side by side (`standalone.rs`) | failed when a new call on the store shifted its seed. Now 4 of 32 seeds must meet the old 1,010 ms, and all 1,080 | **Was weaker,** since the last commit may lag by 90 ms, and not 20. The old test is back beside it, as an expected failure. Only 9 seeds meet its limit. Nobody measured how many did at acff6823, where the journal says about half, so a slowdown is not ruled out |
| a machine that is needed, or whose spare is no better (`lopsided.rs`) | failed likewise. Six seeds, which may have one epoch or two, and may end at once if the spare has no neurons | **Was weaker,** since no seed had to try the spare. Now one must, and the old test is back as an expected failure |
| a secret that is opened and closed unseen (the simulation's `secret.rs`) | this expected failure was deleted | **Was weaker.** A reader is no rank any more, but the run still commits under that secret, against N12, and a reader can pose as a guest. The test is back |
| narrow links beside a quota (`large_parts.rs`) | links stay narrow, and later evictions are judged. After its 120 s it also waits for the commits of finished windows | **Stricter** in its evictions, but **was weaker** in time, since that wait could take an hour. The wait has gone. Evicting one of two machines on wide links still passes |
| recorded weights, and many spike times (`test_memory.py`) | had to stay within `--memory`, and now have to be refused | **Weaker in part.** A refusal keeps the promise. But generated models may pass what was accepted by 10% and 25 MiB, and none ran many spike times in the accepted memory. That case is back, with the 25 MiB, and showed that the plan counted too little |
| a fork on two machines from a state that was not kept (`test_computing_again.py`) | one machine computes the state within its memory, and a lone launch finishes | **Stricter** in memory and results, but **was weaker in part:** no two machines computed it side by side and finished. That case is back |
| a proxy that closes each handshake (`strangers.rs`) | passes now, with three kinds of proxy | **Stricter** in kinds, but **was weaker in part,** without the limit of four timeouts. It now allows 18 calls, which bounds their number and not their pace |
| a protected file (`evidence.rs`) | also a header, and the store loses its copies first | **Was weaker in part.** Only the header needed that, and the old case has its ordinary store again |
| the campaign's `restoring.py` | a fourth launch is paused at its start, and must not retire the next run | **Stricter,** but **was weaker in part:** any machine could end with "has just begun a different run". Now only that one may. It waits 4 s to stay clear of a known issue |
| NEST's dopamine synapse (`test_dopamine.py`) | compared without the lag, with clipping, new weights, voltages and a recorder | **Stricter,** but **was weaker in part,** without a new `A_minus` between two calls of `Simulate`. That is back |
| widened times (`test_units.py`), and a pinned digest (`pynest/test_seeds.py`) | the right steps in place of a refusal; times are rounded first | **Sound.** A refusal keeps its case, and the digest is the old one |
| a reader of the secret (the command's `secret.rs`) | must be refused, where it had to be answered | **Sound,** since the promise is stronger. It has no control in which the same caller gets through with the right key |
| a blocked stderr under MPI (`mpi.rs`) | the job must commit five times, and is ended only in its last message | **Stricter** |
| a rank that has all its peers (`strangers.rs`) | answers fixed words, and not nothing | **Sound.** They are compared exactly, and hold no challenge |
| old runs (`clocks.rs`, `keeping.rs`), a paused command (`pausing.rs`), a lost restore (`evidence.rs`) | the old cases run under another host name, or with dated launches | **Sound.** The new evidence would decide them otherwise, and has cases of its own |
| a quota on a slow store, three stops after a loss, and the other expected failures that now pass | moved | **Sound,** by their successors' cases and limits, or for open scripts and repairs by their names |
| expected failures of cut-off runs, clocks, lost records, paused commands, failures and huge models | narrower triggers | **Sound.** Each old trigger is now a control or a passing test |
| an operator's backups, repeated scripts, and the follower's control | see the last section | **Stricter.** Repeated scripts still excuse one refusal that dba2d284 did not make |
| random scripts, old scripts, portable functions, seeds and `lost_log.rs` | more cases and assertions | **Stricter.** Each seed of the random scripts means another script now |

The two tests of the simulation that are expected failures now take any panic for the known one, and rest on their seed. Another call on the store at a launch can make them pass.

## The tests of removals and of readers

Someone who wrote none of them read the changes of 31460d1b and a46b251c. No faults were planted.

| test | change | verdict |
|---|---|---|
| wrong clocks, paused commands, late records, rights and policies (`clocks.rs`, `pausing.rs`, `evidence.rs`, `colleagues.rs`, `keeping.rs`, `s3.rs`, `test_s3.py`, `test_removals.py`) | a refusal was demanded, and now a whole run after `restore`, or the names of the files that are left | **Sound.** Those refusals are no longer promised |
| a machine that has signed off (`removing.rs`) | no longer removed the run afterwards | **Was weaker.** It does again, without `--force` |
| machines that are cut off (`test_cut_off.py`) | lost both of its removals | **Was weaker.** `remove` must refuse them, and `--force` must succeed |
| a requeued job (`test_later_runs.py`) | ignored the exit codes, so it passed if the job did nothing | **Was weaker.** Each command must succeed |
| a run that is extended while the record of its removal is on its way | deleted | **Was uncovered.** It is back, with and without a full bucket |
| late calls and backups (`replacing.rs`, `backups.rs`, the simulation's `replacement.rs`), and the campaign | take both steps, and let the run log stay | **Sound.** A fork must still begin over ten times where the run log is lost |
| random sequences (`test_sequences.py`) | only named runs may vanish | **Stricter.** It could fail wrongly, since it did not repair the run log of a store without runs. It does now |
| a lost last commit, a follower, a cut-off host, a change of format 2, and root's link | demand the stated promise | **Sound.** Each compares the results or the exact words, and the link's test also covers a launch |

Changed with this reading, and [judged below](#tests-that-the-independent-testers-changed): `nor_is_one_that_has_only_the_parts_of_a_run` now loses the copies too. With them, the run is only damaged, and `test_damaged_runs.py` has it mended.

## The tests of rate limits, last inputs and stops

A model that wrote none of these changes read them.

| test | change | verdict |
|---|---|---|
| a new limit and its first window (`rate_limit.rs`, and an expected failure) | replaced by twelve cases in `test_runaways.py` | **Sound.** A burst before the launch no longer counts, by the new rule. Both sides of that are held, recorded or not, and twice each |
| a loop that hears of a runaway (`test_whole_calls.py`) | at 90 ms, three times, where 50 to 90 was allowed | **Stricter** |
| last inputs in the random scripts | four more edits, and a store of its own for the saved copy | **Stricter** |
| the labs and the campaign's loops | print `status`, and wait for the report of a stall | **Sound.** They do so only after the test has failed |

Changed with this reading, and [judged below](#tests-that-the-independent-testers-changed): three checks of the simulation's `stops.rs` and `stops_with_losses.rs`, which [their entry](losses-within-one-window.md#stops-are-judged-from-their-last-progress) describes.

## Tests that the refusals of `ranvier.nest` changed

Someone who wrote none of them read each change since 3e61681d.

| test | change | verdict |
|---|---|---|
| the samples of a recording (`test_units.py`) | left out each sample near a step or a half step | **Was weaker.** All samples are back. Each train must keep its bits, or be doubtful by the test's own arithmetic and keep them as plain ms |
| widened times (`test_units.py`) | a refusal in place of the right step | **Sound.** The promise has changed, and a new test demands that no time which is taken comes late |
| dopamine, Clopath, resuming, reading between two additions, and the sheet (`tests/pynest`) | run with `strict=False` | **Sound.** The assertions are the same, and `test_differences.py` holds the refusals |
| each parameter of a synapse (`test_refusals.py`) | sets `max_delay` | **Sound.** It only avoids the refusal of `clopath_synapse` |
| portable functions (`test_portable.py`, `test_sonata_files.py`) | deleted with the stand-ins for NumPy | **Sound.** `test_functions.py` demands plain Python's values, and that a store refuses other bits |

## Tests that the encryption changed

Someone who wrote none of them read each change since 3e61681d.

| test | change | verdict |
|---|---|---|
| a launch that joins again: its summary, a stop, a removal, and a run that is gone (the command's `secret.rs`) | deleted with the renewal of the secret | **Was weaker,** since a shared address still takes that path. All four are back in `test_joining_again.py` |
| the other tests of the renewal (three files `secret.rs`, and `test_cephfs.py`) | deleted | **Sound.** They demanded what has been deleted. Readers with the secret are refused as ranks, guests and machines |
| a colleague beside a live run (`colleagues.rs`) | is refused for rights and not for liveness, or must be let in | **Stricter** |
| a flood (`test_encryption.py`) | must cost only time, where an expected failure demanded an answer to each call | **Sound** for the promise that is given in its place |
| `framing.rs`, `handshake.rs`, `strangers.rs` and `damaged_frames.rs` | the same cases for records, and one more flip | **Sound** |
| the campaign's `chmod` | demands no renewal, and checks the secret's rights before it opens them | **Sound** |

## The tests of lists and of synapses

Someone who wrote none of them read the changes of 5b9f7846, fb7197d0 and c63d2d56. No faults were planted.

| test | change | verdict |
|---|---|---|
| one weight for all synapses (`test_last_inputs.py`, the random scripts) | names its projection or its sources | **Sound.** The old call is refused now, and `test_edits.py` holds that |
| the engine's edits (`editing.rs`) | edits get their ranges, and one test begins with a list that is set | **Sound.** A quarter of the random edits still come without ranges, as old stores have them |
| a stray weight (`test_exact_synapses.py`, `editing.rs`) | demanded the deleted check of the range of `w` | **Sound.** NaN and infinity keep the time, the neuron and the commit. A stray weight must have its exact value, and fail when it is passed on |
| a weight that runs away (`test_synapse_models.py`) | the message says "passes on" | **Sound.** The range in it is the same |
| chains that were refused | must be right to 10⁻¹¹ | **Stricter** |
| a weight that drifts past its sign, and failures that follow the weights' stream | expected failures became tests of the promise | **Sound.** The first has exact values. The second has four standard deviations, and is exact without multapses |

## The tests of runs of earlier releases

Someone who wrote none of them compared them with those of 3e61681d. No faults were planted.

| test | change | verdict |
|---|---|---|
| runs of numerics 7 (`test_numerics_7.py`, now `test_earlier_numerics.py`) | extending and the list of fixes are gone | **Was weaker in part.** A sound run's weights at a time that was not kept, and its fork, are still promised and were no longer compared with a new run's. They are again |
| old scripts, loops, NEST and PyNN (`test_old_scripts.py`, `test_old_loops.py`, `pynest/test_old_runs.py`, `pynn/test_old_script.py`) | stored results or a refusal, in the place of going on | **Sound.** Each names which of the two it expects, or still compares its answers. The refusals of scripts, NEST and PyNN also compare the stored files |
| the fronts' old draws, noise and parrots, and SONATA's old circuit | deleted with their stores | **Sound.** They held an imitation that is no longer promised. Those stores were read once more, and gave what 3e61681d reads |
| a run of format 4 that goes on (`old_stores.rs`) | three tests, of the printed command, the refusal below numerics 7, and repair | **Sound,** and format 5 is added to each test of that file that had format 4 |
| a trimmed run with wrong results (`test_launches.py`) | its stored model is altered, since the real one now restores | **Sound.** `thawed` is a real store that cannot be reproduced, but no test restores one |
| a machine of an earlier release that claims the lead (the simulation) | deleted | **Sound.** 3e61681d refuses to read a run of format 6 |

## Tests that the independent testers changed

Someone who wrote none of these changes read each.

| test | change | verdict |
|---|---|---|
| the time of a stop with a loss (the simulation's `stops.rs`) | at most 29 s without progress, and all gone 49 s after the last signal. Before: 29.5 s from the signal or from a failure of the store during a recovery, or 49 s if a recovery saved the work | **Looser in total time,** which S4 never bounded: it counts from the last progress. The 4 s beyond its 25 were chosen after exactly 25 s had failed 7 of 1,500 schedules. The old check had 5 s of slack. S4 now states the 4 s, so its words promise less than before, although the system is unchanged |
| whose commit holds a stopped machine's steps (`stops.rs`) | the run's, if a recovery has left that machine out | **Looser for that one case,** and S1 says so. No present seed is known to meet it |
| a stop during a build (`stops_with_losses.rs`) | is excused if a machine was still building at the first signal | **Looser than the old check,** which excused only a machine that left without having built. It is as strict as S1, which had this exception, and as `stops.rs`. A recovery is excused no more than before |
| a store with only the parts of a run (`lost_log.rs`) | also loses the copies of the records | **Sound.** The store is now what the test's name says. With the copies, `verify --repair` mends it, which `test_damaged_runs.py` holds. That test also holds that a launch refuses such a store without a write |
| random commands (`test_sequences.py`) | also repair a store that has no run left | **Sound.** The run log now outlasts all runs, so the step that mends it before the next loss had been skipped. It adds an assertion |
| a pulse packet that is paused (`tests/pynest`) | runs with `strict=False` | **Sound.** The assertions are the same |
| an MPI job with a node that cannot write (`other_launches.rs`) | also allows the new `Standing` events in its second minute, if they report no progress | **Sound.** The job ends because no `Waiting` or `Resumed` takes back its lack of machines, and either still fails the test. `mpi_node.rs` ignores a `Standing`. The demand of no progress is new |

## The campaign's scenario `restore`

It failed with the seed 7719: a launch with `--overwrite` that was paused at its start woke, and retired a later run. The scenario demanded the refusal by dates that [has been deleted](removing-only-retires.md).
It now demands that such a launch leaves the later run whole, that `restore` brings that back, and that the launch then ends. A launch that had joined its run may still touch no later one.

A second reader agreed that the old demand was void, and found the first replacement **weaker** in four ways. The woken launch ended the live machines that the next command was to meet. It was killed where it had to end by itself.
Any takeover was accepted. And a second `restore` could hide a fault of the first. Each was mended as that reader proposed. Nobody has read the mended version.
