# Bugs

One entry for each bug: how it showed, who found it, its cause, the fix, its test and its cost. Those that are open are in [the known issues](../../docs/known-issues.md).
"The audit of e943d4d" is the search for bugs with which this work began. An entry names its tests as they were called at the time.

## What the fixes cost together

Seconds for a biological second, on 32 cores of an AMD EPYC: the median and the range of runs of each commit, in turn. There were three of the full model, and of the others three and
then five more on another machine. All digests were equal. The fixes after 01e4770 touch neither a step nor a commit.

| `ranvier run examples/…` | e943d4d | 01e4770 | MiB of the largest process |
|---|--:|--:|--:|
| `microcircuit.json --duration 4000` | 0.51 (0.49 to 0.63) | 0.52 (0.47 to 0.69) | 365, then 371 |
| `halvard-small.json --duration 2000` | 0.62 (0.58 to 0.83) | 0.65 (0.62 to 0.77) | 574, then 552 |
| `halvard-full.json --duration 2000` | 85 (76 to 92) | 87 (82 to 97) | 6,181, then 5,444 |
| `microcircuit.json --duration 3000 --ranks 16 --threads 2 --no-shared-memory` | 1.63 (1.55 to 2.52) | 1.58 (1.50 to 1.80) | 19, then 23 |
| `brunel.toml --duration 1000 --window 2 --threads 4` | 0.97 (0.80 to 1.46) | 1.23 (0.86 to 1.52) | 52, then 54 |

The two models of 32 areas were slower in 10 of 11 pairs, mostly by 1 to 10%, which is the likely cost. The ranks without shared memory have a checksum on every frame, and lose no time by it.
The run of `brunel` has 500 commits. Its median rose by a quarter, but its times vary too much with the disk to be sure of that.
[The store's new format](one-run-ruined-the-next.md) costs about half as many calls again on S3.

## Lost runs and results

- [A removal wrote records for ever, and then deleted a run that had been extended](a-removal-wrote-records-for-ever.md)
- [Removals missed some of those who use a run](removals-missed-who-uses-a-run.md)
- [`remove --force` deleted a live run that was cut off from its store](a-cut-off-run-was-removed.md)
- [A script's mark was missing beside a live script, and outlived a dead one](a-scripts-mark-came-and-went-at-the-wrong-times.md)
- [A late record of a removal hid a backup](a-late-record-hid-a-backup.md)
- [Weights that were set after the last step missed extensions and copies](last-weights-missed-extensions-and-copies.md)
- [A stop that met a joining machine dropped the window](a-stop-met-a-joiner.md)
- [Kept spikes were dropped, and a stop then lost its steps](kept-spikes-were-dropped.md)
- [No recovery began between two calls of a script](no-recovery-began-between-two-calls.md)
- [A stop did not wait for a timeout that had doubled](a-stop-ignored-a-doubled-timeout.md)
- [A stop overlooked a slow handover and a late recovery, and could run to a window's end](a-stop-missed-three-kinds-of-progress.md)
- [Weights that were set after the last step were lost](inputs-after-the-last-step-were-lost.md)
- [A heartbeat hid a lost last record](a-heartbeat-hid-a-lost-record.md)
- [A request to S3 that arrived late deleted or replaced a newer note](a-late-request-took-a-newer-note.md)
- [A paused removal took a run that had been used since](a-paused-removal-took-a-run-that-was-used-since.md)
- [One lost file let `remove --retired` take the current run](one-lost-file-let-a-removal-take-the-current-run.md)
- [A script between two stages seemed to be gone](a-script-between-two-stages-seemed-gone.md)
- [A stop gave up on machines that worked](a-stop-gave-up-on-machines-that-worked.md)
- [A stop needed room for the whole model](a-stop-needed-room-for-the-whole-model.md)
- [After one flipped bit, `prune` deleted a colleague's run](prune-took-the-second-launch-for-the-first.md)
- [Passing errors in reading a connection list ended a launch](a-stale-handle-ended-a-launch.md)
- [A script that got SIGTERM just died](sigterm-killed-a-script.md)
- [Removals went ahead when they could not tell what they deleted](removals-went-ahead-in-doubt.md)
- [`prune` deleted retired runs that did not meet its conditions](prune-ignored-retired-runs.md)
- [`prune` deleted a store in which a run was being computed again](prune-deleted-a-store-under-a-computation.md)
- [A backup that was put back after a removal was invisible, and the next launch deleted it](a-launch-deleted-a-backup.md)
- [A sweep lost an earlier table, and named only one of its old rows](a-sweep-lost-an-earlier-table.md)
- [One flipped bit in a header or a record needed a backup](a-flipped-bit-in-a-record-needed-a-backup.md)
- [A lost record needed a backup, and a lost last one passed for a shorter run](a-lost-record-needed-a-backup.md)
- [A store that had lost all its logs began again in silence](a-store-without-its-logs-began-again.md)
- [A paused process damaged a backup again](a-paused-process-damaged-a-backup-again.md)
- [A command that was paused before it looked took a later run](a-paused-command-took-a-later-run.md)
- [`--overwrite` trimmed runs that could not be brought back](trimming-lost-runs.md)
- [A stop lost its work with the leader](a-stop-lost-its-work-with-the-leader.md)
- [Valid edits left a store that called itself damaged](valid-edits-made-a-store-look-damaged.md)
- [One failed read deleted the only copy of a list](a-failed-read-deleted-a-list.md)
- [Ranks took another projection's list](ranks-took-another-list.md)
- [A finished sweep dropped its note](a-finished-sweep-dropped-its-note.md)
- [A run whose heartbeat was garbled could be removed](a-garbled-heartbeat-counted-as-none.md)
- [A lost heartbeat passed for a farewell](a-lost-heartbeat-passed-for-a-farewell.md)
- [A host that had slept wrote old dates](a-host-that-had-slept-wrote-old-dates.md)
- [A removal that woke late took the copies of a later run](a-late-removal-took-a-runs-copies.md)
- [A live run was removed because its clock was behind](a-live-run-was-removed-by-a-wrong-clock.md)
- [A paused launch damaged a backup that was put in the place of its store](a-paused-launch-damaged-a-backup.md)
- [A proxy's 404 passed for an absent object](a-proxys-404-passed-for-absence.md)
- [A sweep's task that had waited in the queue deleted later runs](a-queued-task-deleted-later-runs.md)
- [A repeated launch or sweep replaced a note that was written by hand](a-repeated-launch-replaced-a-note.md)
- [A sweep replaced the table of another](a-sweep-replaced-anothers-table.md)
- [A requeued job overwrote its own run](a-requeued-job-overwrote-its-own-run.md)
- [A requeued job replaced a run that was made while it waited](a-requeued-job-replaced-a-newer-run.md)
- [An inherited count hid a job's first requeue](an-inherited-count-hid-a-requeue.md)
- [A requeued job meant another time of its parent than it got](a-requeued-job-forked-from-another-time.md)
- [A sweep of a `Run` deleted that run](a-sweep-of-a-run-deleted-that-run.md)
- [After a short outage of its store, a requeued job overwrote its own run](an-outage-made-a-requeue-overwrite.md)
- [A store that had lost its oldest files was taken for empty](a-purged-store-was-taken-for-empty.md)
- [A removal without the right to delete all of a run destroyed it](a-removal-without-rights-destroyed-the-run.md)
- [A removal wiped a backup that had been put back](a-removal-wiped-a-backup.md)
- [A request that was on its way damaged a backup on S3](a-late-request-damaged-a-backup.md)
- [One damaged answer from S3 deleted a committed record](a-damaged-answer-deleted-a-record.md)
- [Two lawful answers of an S3 service made a launch wait without end](two-answers-of-s3-never-ended-a-call.md)
- [A damaged record of a launch let a requeued job delete a run](a-damaged-launch-record-let-a-requeue-delete.md)
- [A repair ruined a backup that had been put back](a-repair-ruined-a-backup.md)
- [A run that overwrote the store of its own model could lose that model](a-run-lost-its-own-model.md)
- [A run on another host that could not write seemed dead](a-run-that-could-not-write-seemed-dead.md)
- [A copy of a live store counted as live](a-copy-of-a-live-store-counted-as-live.md)
- [A frozen file system hid a live run](a-frozen-file-system-hid-a-live-run.md)
- [A live run could be removed while it joined again](a-run-was-removed-between-two-machines.md)
- [A run that had only its header passed for stopped, and could be removed](a-run-with-only-a-header-passed-for-stopped.md)
- [A silent machine lost its protection after 32 s](a-silent-machine-lost-its-protection.md)
- [A slow machine deleted the only copy of a connection list](a-slow-upload-deleted-a-list.md)
- [An interrupted export replaced the older file, or left its draft](an-interrupted-export-replaced-the-older-file.md)
- [An older release removed only the first record of a run in format 3](an-older-release-removed-half-a-run.md)
- [Extending a temporary run deleted it](extending-a-temporary-run.md)
- [A process of one run could ruin the next run in the same place](one-run-ruined-the-next.md)
- [`--overwrite` deleted the old run, and then refused the new one](overwrite-deleted-and-then-refused.md)
- [`--overwrite` left neither run if the ranks could not start, or the parent vanished](overwrite-left-neither-run.md)
- [`prune` took a new run for old](prune-took-a-new-run-for-old.md)
- [`prune` trusted the clocks of a file system's clients](prune-trusted-the-clients-clocks.md)
- [PyNN's data were cleared before they had been read or written](pynn-cleared-too-early.md)
- [What PyNN recorded to one file replaced what was recorded to it before](pynn-files-replaced-each-other.md)
- [Reading PyNN's data after a reset deleted or mixed up earlier segments](pynn-reading-deleted-earlier-segments.md)
- [A folder that could not be synced counted as durable](read-only-counted-as-synced.md)
- [`Run.save` copied a directory, and not a run](save-copied-a-directory-and-not-a-run.md)
- [`verify` did not check the copy of the run header](the-copy-of-the-header-was-not-verified.md)
- [The name of an export was not synced](the-name-of-an-export-was-not-synced.md)
- [`verify` passed a log that had lost its end](verify-passed-a-log-without-its-end.md)
- [Versioning that was turned on under a live run turned fencing off](versioning-turned-fencing-off.md)
- [A copy of a run that had only its header was no run](a-copy-of-a-run-without-records-was-no-run.md)
- [`nest.setup` kept the options of an earlier `setup`](a-front-kept-earlier-options.md)
- [A new leader with another `--window` dropped all steps since the last commit](a-new-leader-with-other-windows-dropped-the-work.md)
- [A new leader never kept the states that only its launch asked for](a-new-leader-never-kept-its-states.md)
- [A stop could not page under `ulimit -v` or `ulimit -f`, and dropped its work when paging failed](a-stop-could-not-page-under-limits.md)
- [A stop gave up while its commits, or one large part, were on their way](a-stop-gave-up-while-its-commits-were-landing.md)
- [A stop in a run that had slowed down gave up before a loss was dealt with, and said nothing](a-stop-in-a-slowed-run-gave-up-before-a-loss-was-found.md)
- [`verify` missed a list that a script gave after its last step](verify-missed-a-list-of-the-last-inputs.md)
- [`verify` passed a run that was put back, whatever it had lost](verify-passed-a-run-that-was-put-back.md)
- [`verify` passed a damaged note or record of a launch](verify-passed-a-damaged-note.md)
- [A stop of coupled neurons dropped its steps after a loss](a-stop-of-coupled-neurons-dropped-its-steps-after-a-loss.md)
- [A stop whose store was away could take 50 ms more than its 25 s](a-stop-overran-its-25-seconds.md)

## One run's results for another's, and false reports

- [A sweep measured another sweep's runs](a-sweep-measured-another-sweeps-runs.md)
- [A lost last record without a copy went unnoticed](a-lost-record-without-a-copy-went-unnoticed.md)
- [A bare `--from STORE` gave the old forks after the warm-up was lengthened](a-bare-parent-gave-old-forks.md)
- [`get` told the parameters of another seed once a simulation was gone](a-model-forgot-its-simulations-seed.md)
- [A report did not say that a closed loop had changed the model](a-report-hid-a-script-s-edits.md)
- [On S3, `--from warm@50` forked `warm` although a store was called `warm@50`](a-store-named-like-a-time-on-s3.md)
- [A sweep differed from the launches that it stands for](a-sweep-differed-from-its-launches.md)
- [A variable that ended a trial began the next](a-variable-reached-another-runs-fork.md)
- [Several ranks named another invalid neuron](ranks-named-another-invalid-neuron.md)
- [A copy of an old run's model listed another network](a-copy-of-an-old-model-listed-other-synapses.md)
- [A late deletion let a second run begin beside a new one](a-late-deletion-let-a-second-run-begin.md)
- [A lost record of the run log made the replaced run current](a-lost-record-changed-the-current-run.md)
- [A repair spoilt a sound store of format 3, and passed a damaged one](a-repair-spoilt-an-old-store.md)
- [A state that was computed again was not checked in mid-window](a-recomputed-state-was-not-checked.md)
- [Readers took what was not recorded for silence](unrecorded-time-passed-for-silence.md)
- [A commit took whatever output it was given](a-commit-took-any-output.md)
- [A closed pipe hid a failure](a-closed-pipe-hid-a-failure.md)
- [A run that had passed its rate limit finished if it was launched often enough](a-runaway-finished-when-repeated.md)
- [A sweep reported a finished run as cancelled](a-finished-task-was-reported-as-cancelled.md)
- [A follower ended with the shortest launch](a-follower-ended-with-the-shortest-launch.md)
- [A follower ended with a shorter launch if the longer one was down](a-follower-forgets-a-launch-that-is-down.md)
- [A fork from Python began from a backup of its parent](a-fork-began-from-a-backup.md)
- [From the third stage on, a new spike in the past vanished without a word](a-late-spike-in-a-third-stage.md)
- [A list that changed under a live run gave wrong spikes](a-list-changed-under-a-live-run.md)
- [A run had the list that was in the file by then, and not the one that was connected](a-list-file-that-was-rewritten.md)
- [A notebook got the fork of its old warm-up](a-notebook-got-its-old-fork.md)
- [A launch that stood by counted the other's work in its summary](a-standby-counts-anothers-work.md)
- [A sweep could take its live tasks for ended](a-sweep-missed-its-live-tasks.md)
- [`rv.sweep` said nothing when it could not write its table](a-sweep-hid-its-old-table.md)
- [An outage gave an edited script its old fork](an-outage-gave-a-script-its-old-fork.md)
- [A split or a sparse git index counted as uncommitted changes](a-split-git-index.md)
- [The summary of a stage had the totals of the whole store](a-stage-had-the-totals-of-its-store.md)
- [A store that was overwritten between Python's check and the command was taken for the old run](a-store-replaced-between-check-and-command.md)
- [One sweep mixed warm-ups, models and git commits](a-sweep-read-its-inputs-again.md)
- [An early stop reported an empty run](an-early-stop-reported-an-empty-run.md)
- [An extension whose run was removed during its checks began another at time 0](an-extension-began-anew.md)
- [A fork joined its parent's older model to a later state](a-fork-took-an-older-model.md)
- [A requeued job took another model from its own store](a-requeued-job-took-another-model.md)
- [A model that was kept for overwriting stood in for that of a backup](a-kept-model-stood-in-for-a-backups.md)
- [A launch that joined again made a new run in the place of its removed one](a-launch-that-joined-again-began-anew.md)
- [A backup of format 2 that was unpacked over a later run was ignored](an-old-backup-was-ignored.md)
- [A run resumed with another record of a union](another-record-of-a-union.md)
- [An edited script or sweep got the results of the old one](another-runs-results.md)
- [A reader spliced its run with a backup that had gone another way](a-reader-spliced-a-backup.md)
- [Replacing a run could lose it](replacing-could-lose-a-run.md)
- [A mirror mixed two branches of a run](a-mirror-mixed-two-branches.md)
- [A mirror kept a change that had been abandoned](a-mirror-kept-an-abandoned-change.md)
- [A mirror showed a run that had been overwritten](a-mirror-showed-an-overwritten-run.md)
- [A variable that one simulation had set was set again in other runs](assignments-in-the-model.md)
- [A variable that was set between stages reached only one simulation of its model](a-variable-reached-one-simulation.md)
- [A bit that flipped between two ranks was committed](damaged-frames.md)
- [`diff` left out the differences that followed another](diff-left-out-later-differences.md)
- [PyNN's `overwrite` left segments of the old network in the store](pynn-overwrite-left-old-segments.md)
- [A `Run`, a `Job` or a `Simulation` stood for whatever was in its store](python-objects-and-their-runs.md)
- [`run.model.synapses()` gave the network of seed 1](synapses-of-another-seed.md)
- [The weights of a live run came without their time](weights-came-without-their-time.md)
- [The last window of shorter results counted spikes after their end](windows-beyond-the-end.md)
- [`rv.start` ran what its model file held later](a-job-read-its-model-late.md)
- [A loop got the spikes of another launch](a-loop-got-the-spikes-of-another-launch.md)
- [A new model hid that another launch had taken a script's steps](a-new-model-hid-the-steps-of-another-launch.md)
- [The steps of a runaway could not be kept if only a retired run had them](a-runaway-in-a-retired-run-could-not-be-kept.md)
- [A script waited for room in silence](a-script-waited-for-room-in-silence.md)
- [After Ctrl-C, a script retired the steps of another launch](an-interrupted-script-retired-the-steps-of-another-launch.md)
- [A read after the kept steps of a runaway raised in one pass, and answered in the next](a-read-after-a-kept-runaway-raised.md)
- [A removed run still chose the model of the next launch](a-removed-run-chose-the-next-model.md)
- [A `run` that was repeated after a runaway raised, and moved the time](a-repeated-run-raised-and-moved-the-time.md)
- [A stage's `committed` was its store's end](a-stages-end-followed-its-store.md)
- [A sweep mixed the rows of two releases in silence](a-sweep-mixed-releases-in-silence.md)
- [A sweep gave every point the last point's connection list](a-sweep-ran-the-last-points-list.md)
- [`model.save("~/model.toml")` made a folder called `~`](some-paths-kept-their-tilde.md)
- [The command that continued an old run gave another experiment](the-printed-fork-was-another-experiment.md)
- [Workers that were not forked ran on the other simulator](workers-lost-their-front.md)

## Wrong numbers

- [A weight that decays jumped when learning was switched on](a-relaxing-weight-jumped-when-it-thawed.md)
- [A synapse with a slow leak under a ramp lost its digits](a-slow-leak-lost-its-digits.md)
- [An assignment to learnt weights in the past was ignored](a-past-assignment-to-learnt-weights-was-ignored.md)
- [Only the first trial got a variable that was set at the end of the warm-up](only-the-first-trial-got-a-variable.md)
- [A distribution kept its numbers by most paths, and an old script was refused for drawing anew](a-distribution-kept-its-numbers-by-most-paths.md)
- [A trial's initial values depended on the trials before it](a-trial-drew-by-the-trials-before-it.md)
- [Failures followed the stream of the weights](failures-followed-the-weights-stream.md)
- [A stimulus that was set to a distribution again kept its numbers](a-stimulus-kept-its-numbers.md)
- [A time between two steps was rounded differently from place to place](times-were-rounded-in-several-places.md)
- [A mix of releases passed the commit unchecked](a-mix-of-releases-passed-the-commit.md)
- [`initial` statements did not see a value that was set for a part](initial-statements-missed-a-part.md)
- [Light weights lost their digits in a long list](the-quantum-followed-a-whole-list.md)
- [Spikes were committed twice after a join and losses in a row](spikes-were-committed-twice.md)
- [Synapses kept their target's old parameter](synapses-kept-their-targets-old-parameter.md)
- [A live run's own inputs were lost, repeated or passed on](a-run-had-four-copies-of-its-model.md)
- [A refused or interrupted call left a simulation in two states](a-call-could-be-half-made.md)
- [A fork that was launched a moment early missed its parent's lesion](a-fork-missed-its-parents-lesion.md)
- [A reset kept plastic synapses that were built for another network](a-reset-kept-stale-synapses.md)
- [An override or a second draw had no effect](overrides-without-effect.md)
- [A bound on a list's weights only grew](a-bound-on-listed-weights-only-grew.md)
- [A time left the grid in a conditional](a-chosen-time-left-the-grid.md)
- [Setting one synapse changed the others](a-lesion-changed-other-synapses.md)
- [A modulator reached a union's populations at different times](a-modulator-came-early-to-a-union.md)
- [A pairing was forgotten behind a long axonal delay](a-pairing-was-forgotten-behind-an-axon.md)
- [A random refractory period was drawn in each step](a-random-period-was-drawn-in-each-step.md)
- [A shared variable followed each neuron's substeps](a-shared-update-followed-substeps.md)
- [A range of time changed the values of BOLD](a-span-changed-bold.md)
- [A stray weight was committed](a-stray-weight-was-committed.md)
- [Half a step of a synapse's `post_delays` went down](half-a-step-of-a-post-delay.md)
- [`Kplus` began at the source's time 0](kplus-began-at-the-source.md)
- [Lazy weights were sampled before they caught up](lazy-weights-were-sampled-too-soon.md)
- [Plastic input was rounded twice](plastic-input-was-rounded-twice.md)
- [Tiny drawn parameters of synapses had a floor](tiny-drawn-parameters.md)
- [An old run listed other weights and delays where a formula of distance had a draw](an-old-run-listed-other-draws-of-a-formula.md)
- [A sampled current depended on the layout in the step of an assignment](a-sampled-current-saw-the-next-weights.md)
- [A recorded synaptic current was too low](a-recorded-current-was-too-low.md)
- [Input that could never act was dropped in silence](input-that-never-acted.md)
- [A forgotten parameter was taken for a unit](a-parameter-was-taken-for-a-unit.md)
- [A parameter that was set to a distribution again kept its numbers](a-parameter-was-not-drawn-again.md)
- [Advice that made a wrong model](advice-that-made-a-wrong-model.md)
- [A refractory period that changes gave other spikes than in Brian](a-changing-refractory-period.md)
- [The synapses of a list on a union moved to other neurons in a sweep](a-list-moved-to-other-neurons.md)
- [A long sample of a function ended some steps early](a-long-sample-ended-early.md)
- [A sweep's `measure` replaced the column of a parameter](a-measure-replaced-a-parameter.md)
- [Removing one current gave another one other amplitudes](a-moved-current-draws-anew.md)
- [A parameter that only `initial` reads changed nothing in a fork or a stage](a-parameter-of-initial-had-no-effect.md)
- [A region that was chosen in Python meant other neurons in a sweep](a-region-did-not-follow-a-sweep.md)
- [`E[:100]` of 100 neurons grew with its population](a-slice-of-all-neurons-grew.md)
- [A union of regions meant other neurons in a sweep](a-union-of-regions-did-not-follow.md)
- [A variable that was set after a pilot overrode the initial value that a sweep varied](a-waiting-variable-overrode-a-sweep.md)
- [A weight just below a power of two arrived with the other sign](a-weight-changes-its-sign.md)
- [`record("spikes")` did nothing](asking-for-spikes-did-nothing.md)
- [Brian's Equations lost their booleans and integers](brians-booleans-and-integers.md)
- [A schedule that was spelt as a dictionary went to the wrong neurons](dictionaries-not-sorted-with-neurons.md)
- [The mean of wide lognormal weights was too low](drawn-weights-end-early.md)
- [exponential_euler gave noise Itô's meaning](exponential-euler-gives-ito.md)
- [Most weights of a steep formula were 0](formula-weights-become-0.md)
- [Neurons that were in a union twice got its stimulus twice](an-overlapping-union-was-stimulated-twice.md)
- [A union recorded only its first member if the variables came from a generator](a-union-recorded-only-its-first-member.md)
- [A formula that was built in Python meant something else](formulas-built-in-python.md)
- [A wide lognormal in a formula lost both of its ends](a-wide-draw-in-a-formula.md)
- [An irregular gamma source had the wrong rate at its start and after a change](gamma-source-misses-its-rate.md)
- [Gaussian noise repeated itself when it was started again](gaussian-noise-repeats.md)
- [Held input decayed with another tau_m than in NEST](held-input-follows-a-new-tau-m.md)
- [A histogram of a union added up different bins](histogram-of-a-union-mixes-bins.md)
- [`--vary V_th=inf` was simulated with the default threshold](infinity-was-swept-as-the-default.md)
- [With reset_within_step, input that passed the threshold did not fire the neuron](input-past-the-threshold-is-missed.md)
- [A neuron lost its listed weights beside another neuron's heavy ones](light-listed-weights-are-lost.md)
- [The mean weight left out a long tail](mean-weight-without-its-tail.md)
- [A refractory iaf_psc_exp_multisynapse did not fire when it was put above its threshold](multisynapse-waits-while-refractory.md)
- [The NMDA conductance stayed too high after a change of its parameters](nmda-jump-is-cut-off.md)
- [What numerics version 6 changed](numerics-6.md)
- [The binned rate of an area was that of whichever neurons were recorded](rates-of-an-area.md)
- [A refractory source missed its rate after a change between runs](refractory-source-misses-its-rate.md)
- [Neurons could break what their model requires](requirements-are-not-checked.md)
- [Scaling left the slices of recorded weights as they were](scaling-leaves-recorded-slices.md)
- [Times in single precision landed a step late](single-precision-times.md)
- [Python passed over what a script had chosen](choices-that-python-passed-over.md)
- [A loop that was run again got its answers in another order](a-repeated-loop-got-answers-in-another-order.md)
- [Recordings and parts did not follow a new size](stale-after-a-new-size.md)
- [The report and `connectivity` made up the mean weight of a list, and its share of a union](summaries-of-lists.md)
- [A projection onto a region of a sheet was counted up to 30 times too small](synapses-onto-a-region.md)
- [`plan` counted 0 or 2 billion synapses for 28 million](synapses-onto-a-small-patch.md)
- [A list's own checksums were ignored](a-list-s-own-checksum-was-ignored.md)
- [A list's time deltas were read as ms](time-deltas-in-a-list.md)
- [Of a list's two columns with one name, the last was read](two-columns-of-one-name.md)
- [A `TimedArray` that was set by path fell to 0 after its last sample](timed-array-set-by-path.md)
- [A new projection had the synapses of one that kept its stream](two-projections-one-stream.md)
- [Two recipes for Brian's users gave other spikes than Brian](two-recipes-for-brian.md)
- [The report and the exports described results wrongly](units-and-populations-in-results.md)
- [Angles, time deltas and values for a part lost their unit](units-dropped-at-the-border.md)
- [In equations, `t > 0.7*ms` held a step early](times-on-the-grid-in-equations.md)
- [`ranvier samples` mixed the units of two populations](samples-in-two-units.md)
- [A variable named `x` replaced the position in a data frame](variable-named-x.md)
- [The learnt weights of a union came in another order than documented](weights-of-a-union-out-of-order.md)
- [`voltages` gave another variable, or left a population out](which-variable-is-the-voltage.md)
- [A lazy rule took its neighbour's events for its own](a-lazy-rule-took-its-neighbours-events.md)
- [A sparse matrix that lacked a synapse gave it a delay of 0](a-missing-sparse-entry-was-0.md)
- [A pair in one step was forgotten if its source fell silent](a-pair-in-one-step-was-forgotten.md)
- [`set` on a stimulus also changed what was not named](a-stimulus-kept-its-callers-array.md)
- [A model of your own kept its caller's dictionary](a-definition-kept-its-callers-dictionary.md)
- [A swept value was overruled in silence](a-swept-value-was-overruled.md)
- [A switch of learning dropped the spikes in flight](a-switch-of-learning-regrouped-the-state.md)
- [The windows decided whether a weight that overflowed for a while ended the run](a-weight-overflowed-and-returned.md)
- [A restart decided whether normalised gap junctions were too strong](normalised-junctions-went-unchecked.md)
- [A sweep over the seeds of a front's store repeated what its script had drawn or worked out](other-seeds-repeated-a-scripts-own-draws.md)
- [Three neurons of the library mishandled a delay of 0](three-neurons-mishandled-a-delay-of-0.md)

## Scripts for NEST

- [Dopamine synapses passed on other weights than NEST's](dopamine-synapses-passed-on-other-weights.md)
- [`ranvier.nest` refused some calls late or in part, and other small answers](late-and-partial-refusals-of-the-nest-front.md)
- [`ranvier.nest` refused a very light rule beside heavy ones](a-light-rule-was-refused-beside-heavy-ones.md)
- [`ranvier.nest` refused a plastic weight beyond `Wmax`](a-weight-beyond-wmax-was-refused.md)
- [A large `bernoulli_synapse` rule made the noise depend on its seed](failing-synapses-changed-the-noise.md)
- [The `rng_seed` before a large rule did not decide its synapses alone](a-rule-followed-the-first-rules-seed.md)
- [A bad value for a simulated neuron ended a NEST script's simulation](a-bad-neuron-value-ended-a-nest-simulation.md)
- [A sweep over the seeds of a NEST store repeated a rule that had become a list](a-sweep-repeated-a-listed-nest-rule.md)
- [Dopamine synapses did not learn NEST's weights](dopamine-weights-were-not-nests.md)
- [`GetConnections` gave the wrong synapses of a large rule](connections-of-a-large-rule.md)
- [More scripts for NEST and PyNN lost their stores of the last release](more-scripts-lost-their-old-stores.md)
- [`SetDefaults` refused a `Wmin` that the next call made valid](nest-bounds-could-not-be-set-one-by-one.md)
- [A changing rate made many parrots slow](a-changing-rate-slowed-many-parrots.md)
- [An `rng_seed` just before `Simulate` did not decide the noise alone](a-late-seed-did-not-decide-the-noise.md)
- [A parrot that was a target fired at most once in a step](a-parrot-fired-once-in-a-step.md)
- [More small answers of the NEST front end](more-small-answers-of-the-nest-front.md)
- [NEST scripts no longer resumed stores whose results were right](nest-scripts-lost-their-old-stores.md)
- [Two spikes of a parrot in one step ended a run with a weight recorder](a-burst-of-a-parrot-ended-a-recorded-run.md)
- [A weight recorder gave random spikes of one step the same weight](random-spikes-of-a-step-had-one-weight.md)
- [Defaults and roundings were NEST's only at a resolution of 0.1 ms](nests-defaults-at-other-resolutions.md)
- [Any `set` of a `noise_generator` drew its noise anew](a-set-drew-the-noise-anew.md)
- [A generator's spikes depended on its targets and its neighbours](a-generator-had-several-processes.md)
- [What a parrot repeated depended on the parrots beside it](a-parrot-depended-on-its-block.md)
- [Synapses were read and changed at other steps than in NEST](synapses-changed-at-other-steps-than-nests.md)
- [The CPU changed the spikes of a NEST script](the-cpu-changed-a-nest-script.md)
- [Small answers of the NEST front were not NEST's](small-answers-of-the-nest-front.md)
- [A `weight_recorder` gave two spikes of one step the same weight](two-spikes-of-a-step-had-one-weight.md)
- [A generator that was connected after `Simulate` changed the past](a-late-generator-changed-the-past.md)
- [What the NEST front cannot do was ignored, or refused too late](a-nest-script-was-refused-late-or-not-at-all.md)
- [A read between two additions took the store of the second](a-read-between-two-additions-took-a-store.md)
- [STDP with drawn delays, or delays by distance, often could not run](stdp-with-drawn-delays-could-not-run.md)
- [A Clopath synapse differs from NEST's, which forgets depression](nest-forgets-clopath-depression.md)
- [A fixed degree that takes all nodes had rounded weights](nest-a-full-degree-had-rounded-weights.md)
- [A new weight of a dopamine synapse kept the clipping of the old one](nest-a-new-dopamine-weight-kept-old-clips.md)
- [`ranvier.nest` read learnt weights at most times only if the network fitted on one machine](nest-a-read-of-weights-needed-one-machine.md)
- [The delay of a spatial rule without synapses counted for `min_delay`](nest-an-empty-rule-set-min-delay.md)
- [Installed models of `ranvier.nest` depended on how the front held them](nest-installed-models-followed-the-front.md)
- [In large layers, a node on a mask's edge or a delay at a half step could differ without the warning](nest-large-layers-were-only-sampled.md)
- [A NEST script with a few values of a synapse's parameter was refused on its finished store](nest-projections-changed-their-order.md)
- [Six faults of NEST gave other numbers than `ranvier.nest`, in silence](nest-quirks-passed-in-silence.md)
- [Recorders had their events in another order than NEST's](nest-recorders-had-another-order.md)
- [A turned rectangular mask gave other synapses than NEST, in silence](nest-turned-boxes-differed-in-silence.md)
- [Many values of `tau_x`, or a read of `x`, ended a NEST script](nest-valid-synapses-ended-a-simulation.md)

## Wrong numbers in PyNN and SONATA

- [A sweep over seeds repeated values that a script had worked out from a rule's synapses](a-sweep-repeated-what-a-script-had-worked-out.md)
- [`math`, copies and matrix products in a script's function depended on the CPU](math-in-a-function-depended-on-the-cpu.md)
- [A `NumpyRNG` kept a spare normal draw apart from the `RandomState` that it was given](a-given-state-kept-its-own-spare-draw.md)
- [A `NumpyRNG` hid its spare normal draw from NumPy](pynn-hid-a-spare-normal-draw.md)
- [A sweep over the seeds of a PyNN store repeated its lists and values](pynn-a-sweep-over-seeds-repeated-its-lists.md)
- [PyNN's draws depended on the CPU](pynn-draws-depended-on-the-cpu.md)
- [Equal PyNN connectors connected other pairs on a scattered view](pynn-equal-connectors-differed-on-scattered-views.md)
- [PyNN refused parameters of synapses only at the next run](pynn-refused-synapses-only-at-the-next-run.md)
- [In PyNN a spike on its way took a weight that was set meanwhile](pynn-spikes-on-their-way-took-new-weights.md)
- [PyNN's stores of the last release did not resume from their scripts](pynn-stores-of-the-last-release-did-not-resume.md)
- [A SONATA table that was cut short gave defaults](sonata-a-table-that-was-cut-short-gave-defaults.md)
- [libsonata could not read the export of a signal without bins](libsonata-could-not-read-an-empty-signal.md)
- [PyNN's noise changed between two of its draws](pynn-noise-changed-between-its-draws.md)
- [Spaces after a value kept SONATA nodes out of a node set](sonata-spaces-kept-nodes-out-of-a-set.md)
- [PyNN's learnt weights lacked the spikes of the last delay](pynn-learnt-weights-lacked-the-last-delay.md)
- [PyNN's background input depended on edits of other cells](pynn-background-depended-on-its-neighbours.md)
- [SONATA's default delay could be rounded down](sonata-default-delay-was-rounded-down.md)
- [The input spikes of a misspelt SONATA population were left out](sonata-misspelt-population-was-left-out.md)
- [PyNN's lists and cells repeated the numbers of the simulator's own generator](pynn-lists-repeated-the-simulators-numbers.md)
- [PyNN refused changes that also reached the past](pynn-refused-changes-that-reached-the-past.md)
- [PyNN's `end` left the run live](pynn-end-left-the-run-live.md)
- [PyNN's expressions and SONATA's weight functions depended on the CPU](pynn-and-sonata-functions-depended-on-the-cpu.md)
- [Setting a PyNN projection's weights to what they were changed the last bits](pynn-setting-the-same-weights-changed-bits.md)
- [A refractory period of PyNN or SONATA could be a step too long](pynn-and-sonata-refractory-a-step-too-long.md)
- [A FixedProbabilityConnector moved its generator on, which PyNN's does not](pynn-connector-moved-its-generator.md)
- [PyNN's connectors made other synapses than were asked for](pynn-connectors-were-trusted.md)
- [A current that PyNN injected into an iterator did not flow](pynn-current-into-an-iterator.md)
- [A PyNN synapse without a delay did not get `get_min_delay()`](pynn-default-delay.md)
- [Editing the spike times that PyNN's `get` returned changed the sources](pynn-handed-out-its-own-arrays.md)
- [PyNN's learnt weights were swapped after new rates of learning](pynn-lists-regrouped-between-runs.md)
- [PyNN's negative A_plus was taken for 0](pynn-negative-a-plus.md)
- [New times for PyNN's `StepCurrentSource` switched its current off](pynn-new-steps-switched-the-current-off.md)
- [PyNN's `rng_seeds_seed` was dropped](pynn-older-names-of-the-seed.md)
- [PyNN's generators with one seed gave other weights](pynn-one-seed-gave-other-weights.md)
- [A PyNN connector with a seed connected other pairs when anything beside it changed](pynn-seeded-wiring-changed.md)
- [Counting a PyNN projection's synapses changed a large network](pynn-a-len-changed-a-large-network.md)
- [The size of a PyNN network, and reading it, changed what its seeds drew](pynn-size-and-reading-changed-a-network.md)
- [A PyNN current at half steps lost every other sample](pynn-currents-at-half-steps.md)
- [Two seeded projections crashed a PyNN script](pynn-two-seeded-projections-crashed.md)
- [PyNN's own classes dropped units and the digits of single precision](pynn-own-classes-dropped-units.md)
- [A recorded NoisyCurrentSource that was started again gave the same noise](pynn-recorded-noise-repeated.md)
- [PyNN's repetitions got the same weights from a generator that had moved on](pynn-rules-ignored-the-state-of-a-generator.md)
- [A function could not give the spike times of a PyNN population of one cell](pynn-spike-times-of-one-cell-by-a-function.md)
- [Segment 1 of PyNN's trial 0 had the spikes of segment 0 of trial 1](pynn-trials-shared-segments.md)
- [A SONATA configuration meant something else than in PointNet](sonata-configuration-unlike-pointnet.md)
- [A fault in a SONATA file gave Python's own error, or a wrong cause](sonata-faults-without-a-place.md)
- [An empty field in a SONATA table of types shifted the columns](sonata-empty-fields.md)
- [`ignore="lgn_weights"` also dropped the SONATA input `lgn`](sonata-ignore-as-a-string.md)
- [A SONATA input played the spikes of another population](sonata-input-played-other-spikes.md)
- [A SONATA parrot repeated what arrived at its port 1](sonata-parrots-port-1.md)
- [The delay of a SONATA type took the single precision of another group](sonata-precision-of-another-group.md)
- [SONATA and PyNN rounded some delays at a half step up, and NEST down](half-step-delays-of-sonata-and-pynn.md)
- [In PyNN, a new `tau_syn` of an `IF_curr_alpha` scaled the spike that had just arrived](pynn-a-new-tau-syn-scaled-an-arriving-spike.md)
- [PyNN differed from NEST's backend with no warning](pynn-differed-from-nests-backend-in-silence.md)
- [SONATA circuits differed from PointNet with no warning](sonata-differed-from-pointnet-in-silence.md)

## The device for Brian 2

- [A Brian pathway with a boolean and a constant ended with a `KeyError`](brian-a-boolean-lost-a-constant.md)
- [A generator's spikes of one step acted by their neurons, and in Brian by their times](brian-a-generators-order.md)
- [The Brian device knew a variable of a synapse by its name](brian-a-variable-by-its-name.md)
- [`device.activate()` dropped `--out`](brian-activate-dropped-options.md)
- [A subtraction in a Brian reset came before the spikes that Brian adds first](brian-additions-changed-places.md)
- [After Ctrl-C at the very start or end of a Brian run, it began anew with other noise](brian-ctrl-c-at-the-ends-of-a-run.md)
- [After Ctrl-C, the same Brian script was refused](brian-ctrl-c-spoilt-the-store.md)
- [Ctrl-C while a rule was listed wiped out what its synapses had learnt](brian-ctrl-c-wiped-out-what-was-learnt.md)
- [Drawn delays kept the grid of the `dt` at which they were first read](brian-drawn-delays-on-a-grid.md)
- [Brian's very large, very small and unrecorded values](brian-extreme-values.md)
- [One seed gave a Brian script other noise, where Brian repeats it](brian-frozen-noise-moved.md)
- [Brian's learning synapses passed on 0, or ended the run, when a guess was wrong](brian-guessed-scales.md)
- [Brian's integers did not overflow, and lost bits beyond 2⁵³](brian-integers-beyond-their-type.md)
- [A Brian script with a loop of trials was refused when it was run again](brian-model-followed-collected-names.md)
- [The same Brian script was refused at random on its own store](brian-model-followed-sets.md)
- [Further Brian pathways that only add were refused beyond 16 synapses onto a neuron](brian-more-additions-were-refused.md)
- [A subexpression saw a new value, where all of Brian's modes see the old one](brian-names-loaded-once.md)
- [With a newer Brian, each script with `on_pre` died of an `AttributeError`](brian-other-versions.md)
- [Two pathways of one Brian object that learn were treated as one](brian-pathways-that-learn-were-one.md)
- [Plain static pathways of Brian were refused beyond 16 synapses onto a neuron](brian-plain-pathways-were-refused.md)
- [Three rarer differences from Brian](brian-rarer-differences.md)
- [The refusal of an edited Brian script could not be read or followed](brian-refusal-quoted-translation.md)
- [A Brian network from a file was refused, or crashed](brian-restore-from-a-file.md)
- [A rule listed its synapses in another order than Brian](brian-rule-order.md)
- [A `connect` that draws nothing shifted the script's random numbers](brian-rule-took-a-random-number.md)
- [After `set_spikes`, a generator's spikes that were on their way lost their order](brian-set-spikes-lost-the-order.md)
- [Brian's slow synapses take long to build if they are not listed by their sources](brian-slow-synapses-out-of-order.md)
- [What Brian's slow synapses add in one step was summed first](brian-slow-synapses-summed-first.md)
- [Synapses that were switched on delivered spikes from before](brian-spikes-from-before.md)
- [A Brian script saw or left stale state](brian-stale-state.md)
- [The store of a Brian script gave weights that were neither the learnt nor the initial ones](brian-store-gave-other-weights.md)
- [The times in a Brian script's store could not be converted](brian-store-times.md)
- [An input that equals the threshold fired a Brian neuron, or failed to](brian-ties-with-the-threshold.md)
- [The trials of a Brian script all got the same noise](brian-trials-had-one-noise.md)
- [The weights that a function returned could not be read](brian-weights-outlived-synapses.md)
- [A seeded Brian task did not resume in a worker that kept objects of other tasks](brian-workers-names-followed-other-tasks.md)
- [The workers of a Brian script all took `segment000`](brian-workers-shared-a-store.md)
- [Unfolded synapses in a random order took minutes to build](brian-unfolded-synapses-built-slowly.md)
- [Under `--seed`, a pool's trials depended on the worker that took them](brian-pool-noise-followed-the-worker.md)
- [What the Brian device computed depended on the CPU](brian-values-depended-on-the-cpu.md)
- [Brian's slow synapses added after all other pathways](brian-slow-synapses-added-last.md)
- [In a loop of Brian trials, unnamed pathways added in another order than in Brian](brian-unnamed-pathways-added-in-another-order.md)
- [Under a seed, the noise of an executor's tasks depended on its `chunksize`](brian-executor-noise-followed-its-chunks.md)
- [A periodic Brian generator left out spikes that Brian makes up for](brian-periodic-generator-skipped-missed-spikes.md)
- [Two statements of one Brian pathway added in another order](brian-statements-of-a-pathway-added-out-of-order.md)
- [A Brian generator dropped a neuron's second spike of one step](brian-generator-dropped-a-second-spike.md)

## Security

- [Whoever had read the secret unseen could pose as a rank](a-reader-of-the-secret-could-pose-as-a-rank.md)
- [Idle connections ended or hung a live script](idle-callers-ended-a-script.md)
- [A link as `.git/HEAD` published a private file](a-link-as-git-head-published-a-token.md)
- [A population's name was a formula in the CSV of a signal](a-name-was-a-formula-in-csv.md)
- [A file of holes filled the memory of `list` and `status`](a-file-of-holes-filled-the-memory.md)
- [Idle connections got a building machine evicted](a-full-backlog.md)
- [A colleague's link on the way to a store was followed](a-link-on-the-way-to-a-store.md)
- [A list that was swapped after its check published a private file](a-list-swapped-after-its-check.md)
- [A password in the endpoint's URL reached messages and heartbeats](a-password-in-the-endpoint.md)
- [A report replaced a private file with a readable one](a-report-replaced-a-private-file.md)
- [A launch went on with a secret that mere readers had](a-secret-that-readers-have.md)
- [A secret that had once been read stayed in use](a-secret-that-was-once-read.md)
- [An opened secret stayed valid for some seconds](an-opened-secret-stayed-valid.md)
- [A store's model could name a private connection list](a-store-named-a-private-list.md)
- [Whoever could write to a sweep's folder chose its script, and could empty other files](a-sweep-trusted-its-folder.md)
- [An absurd count of ranks in a log aborted `report`](absurd-count-of-ranks.md)
- [Access control lists gave the secret to readers, and locked the owner out](access-control-lists.md)
- [An exported macro could run instructions that the CPU lacks](an-unsound-macro.md)
- [The report held command lines that it did not show](command-lines-in-the-report.md)
- [The ranks of two copies of a store had the same key](copies-of-a-store-shared-their-key.md)
- [Text from a store could command the terminal](escapes-from-a-store.md)
- [Running a model ran a program that came with it](git-runs-a-colleagues-programs.md)
- [A link in a store led commands to files outside it](links-in-a-store.md)
- [A SONATA circuit could take its weights from any file of the user](sonata-read-private-files.md)
- [A script trusted whoever owned the path of an earlier store](a-script-trusted-the-path-of-an-earlier-store.md)

## Hangs and crashes

- [After a reset, a launcher could not start a machine again](a-reset-deleted-the-invitation.md)
- [Old cuts hid the sound side of a partition](old-cuts-hid-the-sound-side.md)
- [A proxy that closed every handshake halted the run](a-proxy-that-closed-every-handshake.md)
- [Computing a state again could never end](computing-a-state-again-could-never-end.md)
- [An MPI job misjudged which nodes it had](an-mpi-job-misjudged-its-nodes.md)
- [A blocked stderr ended an MPI job](a-blocked-stderr-ended-an-mpi-job.md)
- [A machine of the last release took the lead of a run that had left it out](a-left-out-release-took-the-lead.md)
- [A shorter launch got in the way of a long window](shorter-launches-got-in-the-way.md)
- [`restore` waited for ever if its store was removed](a-restore-waited-for-a-deleted-record.md)
- [One stale handle ended a launch](one-stale-handle-ended-a-launch.md)
- [One factor was written out for each target](one-factor-was-kept-for-each-target.md)
- [A follower of an unfinished run waited for ever in a shorter backup](a-follower-waited-in-a-shorter-backup.md)
- [A busy host ended a machine, or kept a command from ending](a-busy-host-ended-or-held-a-command.md)
- [A job that was killed at each time limit never got ahead](a-killed-job-never-got-ahead.md)
- [A script waited for a frozen machine](a-script-waited-for-a-frozen-machine.md)
- [A script took signals that it could not answer](a-script-took-signals-that-were-not-free.md)
- [A launch barely began if S3 asked some requests to slow down](a-busy-service-kept-a-launch-from-beginning.md)
- [No large part could be written or read on an overlay without direct transfers](an-overlay-refused-direct-transfers.md)
- [A MinIO bucket over its quota ended the run](minio-s-quota-ended-the-run.md)
- [One machine with some lost links halted the run](one-machine-with-some-cuts-halted-the-run.md)
- [The leader chose members with which the run could not go on](the-leader-chose-the-wrong-members.md)
- [A closed loop waited for ever after a link to its script broke](a-closed-loop-outwaited-a-broken-link.md)
- [Copies of a Python or PyNN script waited for ever](copies-of-a-script-waited-for-ever.md)
- [An input that was never committed barred a run for good](an-uncommitted-input-barred-a-run.md)
- [A panic of the planner ended the leader](the-planner-ended-its-leader.md)
- [An idle simulation held its store and its last steps](an-idle-simulation-held-its-store.md)
- [A parameter of 0 changed what a neuron holds and shows](a-parameter-of-zero-changed-a-neurons-form.md)
- [Building from a connection list could hang](a-thread-took-a-task-under-a-lock.md)
- [A dead machine's last heartbeat counted as a sign of life](a-dead-machines-heartbeat-counted-as-life.md)
- [A loop was refused for a spike that it had fired](a-fired-spike-passed-for-a-missed-one.md)
- [A script took 8 s to end after a `reset`](a-temporary-store-went-before-its-machines.md)
- [One bit that flipped on the way to or from S3 ended a run](a-bit-flipped-on-the-way-to-s3.md)
- [One connection that lost its packets halted the run](a-connection-that-loses-its-packets.md)
- [A directory that was away ended a run, and one that was deleted hung a launch](a-directory-that-was-away-ended-a-run.md)
- [A fork might never begin](a-fork-might-never-begin.md)
- [A follower waited for ever in an older backup](a-follower-waited-in-an-older-backup.md)
- [A handshake that always failed halted the run](a-handshake-that-always-failed-halted-the-run.md)
- [A commit that landed late ended the leader](a-late-commit-ended-the-leader.md)
- [A leader that planned was taken for dead](a-leader-that-plans-is-taken-for-dead.md)
- [A limit on threads gave a panic](a-limit-on-threads-gave-a-panic.md)
- [A list between unions was downloaded once for each pair of populations](a-list-was-downloaded-for-each-pair.md)
- [A launch for one machine waited for itself](a-lone-machine-waited-for-itself.md)
- [A store that was away while ranks read a list ended their machine](a-list-that-was-away-ended-a-machine.md)
- [A sweep over a value for each neuron panicked before it wrote its table](a-long-cell-made-a-sweep-panic.md)
- [A machine that could not use the store halted the run](a-machine-that-cannot-use-the-store.md)
- [A trial of the store passed on a state that was gone](a-trial-passed-on-a-superseded-state.md)
- [A machine that could not save its windows was kept, though a spare waited](a-machine-that-could-not-save-was-kept.md)
- [A stop during a launch's checks on S3 printed a panic](a-panic-at-an-early-stop.md)
- [After an upgrade, the loss of one rank ended its machine](an-upgrade-under-a-live-run.md)
- [The run waited for machines that could not use the store, if they were most or passed their trials](most-machines-could-not-use-the-store.md)
- [A machine passed its trials, although its large calls failed](a-trial-was-smaller-than-the-fault.md)
- [A store that was slow for all evicted a machine that had paused its parts](a-slow-store-evicted-a-machine-that-paused.md)
- [A leader on a narrow link failed another machine's trial, and was left out for good](a-leader-on-a-narrow-link-failed-anothers-trial.md)
- [A disk with room for the parts of only some machines evicted the others](a-disk-with-room-for-some-evicted-the-others.md)
- [The others waited for a machine with a quota of its own on a very narrow link](a-quota-on-a-narrow-link-was-waited-for.md)
- [A run stood still while nobody read its stderr](a-blocked-stderr-halted-a-machine.md)
- [A machine ended if one start of a rank failed](one-failed-start-ended-a-machine.md)
- [A NaN ended only the machine that met it](a-nan-ends-one-machine-only.md)
- [A fixed degree with a very narrow profile was not drawn in ten minutes](a-narrow-profile-takes-for-ever.md)
- [A repair made a run that was loading its state wait for ever](a-repair-beside-a-loading-run.md)
- [After a crash, a run's own garbage kept it from committing](a-runs-garbage-filled-its-disk.md)
- [A rank ran so far ahead that no window ended](a-rank-ran-so-far-ahead-that-no-window-ended.md)
- [A rare long delay reserved gigabytes of addresses](a-rare-long-delay-reserves-gigabytes.md)
- [A receptor made a NaN in a neuron that got no spike](a-receptor-acts-without-a-spike.md)
- [A refused heartbeat ended in a panic](a-refused-heartbeat-ended-in-a-panic.md)
- [A machine with little memory halted the run](a-small-machine-halts-the-run.md)
- [A stimulus after a quiet time stopped the commits](a-stimulus-after-a-quiet-time-stopped-the-commits.md)
- [A stall brought on a second full save](a-stall-brought-on-a-second-save.md)
- [An MPI job waited for ever for a thread that spun](an-mpi-job-outwaited-a-spinning-thread.md)
- [An MPI job waited for ever for its main thread](an-mpi-job-outwaited-its-main-thread.md)
- [An MPI job waited for ever for its ranks to meet](an-mpi-job-outwaited-its-start.md)
- [An MPI job waited for ever for messages that were lost](an-mpi-job-outwaited-lost-messages.md)
- [An outage of the store ended a repair, and lost its work](an-outage-ended-a-repair.md)
- [False hints kept a run of 235 machines from committing](false-hints-among-many-machines.md)
- [Hints that came late got living machines evicted, over and over](late-hints-evicted-the-living.md)
- [One gateway that had lost its cluster ended the machines that used it](one-fenced-gateway.md)
- [One passing error of S3 ended a command](one-passing-error-ended-a-command.md)
- [Planning exactly 2³² − 1 neurons gave a panic](planning-the-largest-model.md)
- [A PyNN run with callbacks never ended](pynn-callbacks-never-ended.md)
- [10,000 PyNN sources with their own starts ran out of memory](pynn-sources-with-their-own-starts.md)
- [SONATA nodes that each named their own file of parameters crashed the loader](sonata-a-file-of-parameters-for-each-node.md)
- [The store's copy of a list failed to stand in for its file](the-stand-in-of-a-list-failed.md)
- [`plot.wiring` failed for a matrix of weights](the-wiring-plot-of-a-list.md)
- [Reading weights hung in a forked worker](weights-in-a-forked-worker.md)
- [A store that was full for a moment ended a script with a launcher](a-full-store-ended-a-script-with-a-launcher.md)
- [A machine that had joined by hand outlived a script with a forked child](a-guest-outlived-a-script-with-a-forked-child.md)
- [A machine that was killed as it started ended its script](a-machine-that-was-killed-as-it-started-ended-its-script.md)
- [A nearly full disk evicted most of 16 healthy machines](a-nearly-full-disk-evicted-healthy-machines.md)
- [One of 16 machines that was nearly over its own quota halted the run](a-machine-over-its-quota-halted-a-large-run.md)
- [A stopped machine that stood by warned of lost steps](a-machine-that-stood-by-warned-of-lost-steps.md)
- [An empty `TMPDIR` got a launch refused](an-empty-tmpdir-got-a-launch-refused.md)
- [After `ResetKernel`, moving the last network's folder made every later network fail](a-reset-left-its-run-open.md)
- [A rank crashed when its next network recorded less](a-spike-probe-outlived-its-network.md)
- [A stray `connect` blocked a live simulation for good](a-stray-connect-blocked-a-simulation.md)
- [Leaders of 16 machines were blamed in turn for a store that failed for all](leaders-were-blamed-for-a-store-that-failed-for-all.md)

## Other broken promises

- [A script could not get past a runaway](a-script-could-not-get-past-a-runaway.md)
- [Three more kinds of script lost their stores of numerics 7](still-more-scripts-lost-their-old-stores.md)
- [The limits of a projection's weights went by each pair of populations](limits-of-weights-went-by-pair.md)
- [A repair left a damaged secret, and refused a list that had been recompressed](a-repair-left-a-secret-and-refused-a-list.md)
- [A healthy machine was left out for having more to save](a-machine-was-left-out-for-having-more-to-save.md)
- [A fixed degree in space held all its candidates](a-spatial-degree-held-all-its-candidates.md)
- [Plastic projections between parts took room for the whole population](projections-between-parts-took-room-for-all.md)
- [The plan left out recorded weights, and the numbers in a model](recorded-weights-were-not-planned.md)
- [Each stage stored all earlier weights of a list again](each-stage-stored-a-lists-weights-again.md)
- [Each scaling of a list went through all earlier ones](the-bounds-of-a-list-began-again.md)
- [PyNN read learnt weights only if the network fitted the script's machine](pynn-read-learnt-weights-only-from-a-copy.md)
- [A recorded `NoisyCurrentSource` kept a run from being lengthened](recorded-noise-kept-a-run-from-being-lengthened.md)
- [Portable gamma and von Mises draws took 300 times as long as NumPy's](portable-gamma-draws-were-slow.md)
- [With `--overwrite`, the refusal of a bare fork did not name the old fork's time](overwrite-hid-the-way-to-an-old-fork.md)
- [Python could not follow the advice to choose a span](python-could-not-follow-the-advice-on-spans.md)
- [Short windows kept a machine from joining](short-windows-kept-a-machine-from-joining.md)
- [Late hints made a dead machine join](late-hints-made-a-dead-machine-join.md)
- [The weights of time 0 could not be exported](the-first-weights-were-not-exported.md)
- [A full store forgot that it had been one](a-full-store-forgot-that-it-was-one.md)
- [A shorter launch that was repeated retired its own run](a-repeated-shorter-launch-retired-its-run.md)
- [An old script that read and then set a variable was refused by its store](an-old-script-that-read-first-was-refused.md)
- [A synapse with three traces of one time constant was refused](a-chain-of-equal-time-constants-was-refused.md)
- [One fork's lost first state failed all new runs of its sweep](a-damaged-fork-failed-its-sweep.md)
- [A pair of populations that was out of reach limited a union's axonal delay](a-pair-out-of-reach-limited-the-axonal-delay.md)
- [Forks of numerics 7 did not know their parent once it was made again](forks-did-not-know-a-parent-that-was-made-again.md)
- [Two valid ways to choose neurons were refused](valid-parts-were-refused.md)
- [A service that sends version ids was refused for keeping versions](version-ids-passed-for-versioning.md)
- [A repair gave up at a damaged first state, and a late deletion took a repaired list](a-repair-gave-up-too-soon.md)
- [The changelog's recipe for old runs was refused for some rules](the-recipe-for-old-runs-kept-a-ban.md)
- [Neo and libsonata refused some exports](exports-that-their-readers-refused.md)
- [One fault of two machines cost two epochs](one-fault-cost-two-epochs.md)
- [A `prune` that was killed hid the rest of a run](a-killed-prune-hid-the-rest-of-a-run.md)
- [A current was refused because it had no effect on the first neuron](a-current-is-judged-by-the-first-neuron.md)
- [The record of a launch was written where its store had been](a-launchs-record-made-a-second-store.md)
- [A stop advised a command that was refused](false-advice-after-a-stop.md)
- [Stages that took their model from their own store could not be given again](stages-on-their-own-store-did-not-resume.md)
- [A spare waited for machines, with "1 of 1" there](a-spare-waited-for-one-of-one.md)
- [A sweep did not resume after it was killed while it removed an old run](a-sweep-stuck-after-a-cut-removal.md)
- [A URL in a `Path` became a local folder](a-url-in-a-path.md)
- [The summary left out all that came before a new secret](the-summary-forgot-an-earlier-machine.md)
- [A handover that failed dropped a finished window](a-failed-handover-dropped-a-finished-window.md)
- [Two keepers could send an heir the same spikes](two-keepers-sent-the-same-spikes.md)
- [A weight that was a formula could not become a number](a-formula-cannot-become-a-number.md)
- [A full store refused the removal that would have made room](a-full-store-refused-a-removal.md)
- [A power cut brought back the records of a removed run](a-power-cut-undid-a-removal.md)
- [A handover took far more memory than a machine was given](a-handover-doubled-the-memory.md)
- [A killed machine without links took the whole timeout](a-killed-machine-without-links.md)
- [A part could not be set where the rest had a default](a-part-beside-a-default.md)
- [A pattern set keys of learning in projections that do not learn](a-pattern-sets-static-projections.md)
- [A relaunched leader waited for machines that were long lost](a-relaunched-leader-waited-for-the-lost.md)
- [A spare's neurons went back through the store](a-relieved-spare-went-through-the-store.md)
- [A model that was only spelt otherwise counted as another](a-respelt-model-counted-as-another.md)
- [A run that waited for a full store seemed stopped](a-run-that-waited-for-its-store-seemed-stopped.md)
- [A stop dropped the window in progress](a-stop-dropped-its-window.md)
- [A machine that could not read the log left too soon](a-machine-behind-the-log-left-too-soon.md)
- [A stop took 29 s while the store was away](a-stop-outlasted-its-25-s.md)
- [A stop gave up on a long save](a-stop-gave-up-on-a-long-save.md)
- [A stop waited for the instructions of a dead script](a-stop-waited-for-a-dead-script.md)
- [A store that turned slow during a save was written at a crawl](a-store-that-turned-slow-crawled.md)
- [Building plastic synapses took a table of all sources](a-table-of-all-sources.md)
- [A job in a temporary store outlived Python by 25 s](a-temporary-job-outlived-python.md)
- [A run with a torn first record could not be removed](a-torn-header-kept-a-run-from-removal.md)
- [Commits stayed rare after an outage of the store](an-outage-made-commits-rare.md)
- [Assignments and drawn weights of drives took memory that no plan counted](assignments-and-drives-take-uncounted-memory.md)
- [Short-term plasticity with many spikes in flight took twice its plan](the-factors-of-spikes-in-flight-were-not-counted.md)
- [Thousands of small projections took four times their plan](thousands-of-projections-took-uncounted-memory.md)
- [A dense in-degree without multapses passed its plan while it was built](replacements-were-copied-whole.md)
- [The room of earlier snapshots added up](the-room-of-snapshots-added-up.md)
- [Choosing one neuron took memory for all](choosing-one-neuron.md)
- [Each rank of a sheet kept the territory of every other](every-territory-of-a-sheet.md)
- [A part of plastic state held 170 MB in place of 16](huge-parts-of-plastic-state.md)
- [A sweep could not vary a list of synapses](lists-could-not-be-swept.md)
- [Storing the synapses of very few sources took three times the plan](long-rows-of-few-sources.md)
- [A sweep refused points that changed one parameter of different populations](points-with-the-same-name.md)
- [PyNN refused to begin recording one-to-one Poisson sources after a run](pynn-background-could-not-be-recorded-later.md)
- [A PyNN script that read learnt weights between runs could not resume](pynn-learnt-weights-did-not-resume.md)
- [A slice of a PyNN projection was broken, and `sim.Sequence` was missing](pynn-missing-parts-of-the-interface.md)
- [A report read more than its bounds](reports-read-beyond-their-bounds.md)
- [A run that fitted in its memory did not fit when it resumed](resuming-took-more-memory.md)
- [A small machine read the parts of a large one whole](a-small-machine-read-large-parts-whole.md)
- [The runs of a sweep that was killed went on](runs-outlived-their-sweep.md)
- [Whether the rate limit ended a run depended on pauses and on the machine's speed](the-rate-limit-followed-the-clock.md)
- [After a runaway, the rate limit's count began anew at each change](the-rate-limit-began-anew-at-each-change.md)
- [A new rate limit missed spikes of its first window](a-new-rate-limit-missed-spikes.md)
- [A PyNN script could not go on after Ctrl-C in the run that began to record its background](pynn-interrupted-while-making-room.md)
- [PyNN refused an endless source, an infinite threshold and normal weights under STDP](pynn-refused-what-nest-takes.md)
- [A part with a bad sector could not be repaired](a-bad-sector-could-not-be-repaired.md)
- [`prune` announced runs that it would keep](prune-announced-what-it-would-keep.md)
- [`statistics` took memory for each window](statistics-kept-every-commit.md)
- [The memory of plastic synapses grew with the duration](stdp-grew-with-the-duration.md)
- [`plan` miscounted the synapses between two sheets that meet at a corner](synapses-between-two-corners.md)
- [The plan left out the spikes of a rank that is ahead](the-plan-left-out-the-spikes-of-a-rank-that-is-ahead.md)
- [Python did not show the warnings of a launch](warnings-of-a-launch-in-python.md)
- [After a region was recorded, Python refused to record anything else of its population](a-recorded-region-blocked-later-recordings.md)
- [A killed script left its model files behind](a-killed-script-left-its-model-files.md)
- [After a crash before its runaway, a script could not calm its network](a-crash-before-a-runaway-barred-the-calming.md)
- [A script that read before its first step was refused after an early crash](a-script-that-read-first-was-refused-after-an-early-crash.md)
- [A summed variable kept a neuron's parameter from changing](a-summed-variable-fixed-a-neurons-parameter.md)
- [A function could not be swept over infinity, rules, slices or paths](a-sweep-refused-a-functions-values.md)
- [A finished loop of numerics 8 missed its stored readings](an-old-loop-missed-its-stored-readings.md)
- [`diff` always named `run_id` among the fields that differ](diff-always-named-the-run-id.md)
- [New stores and machines claimed to be those of the last release](new-stores-claimed-the-old-format.md)
- [With `overwrite`, a front computed its later segments again in each pass](overwrite-computed-a-fronts-later-segments-again.md)
- [Common slips ended in Python's own errors, or got advice that did not fit](slips-ended-in-pythons-own-errors.md)
- [Two releases gave one warm-up two meanings](two-releases-gave-one-warm-up-two-meanings.md)
- [A resumed run copied its values in flight for all readers at once](values-in-flight-were-copied-for-all-readers-at-once.md)
- [A fork of numerics 9 gave a projection the events of the wrong old input](a-fork-took-the-wrong-old-input.md)
- [A sweep took the end of one process for the loss of the next](a-sweep-waited-for-a-machine-that-lived-on.md)
- [A machine that stood by for being late inherited neurons](a-late-machine-inherited-neurons.md)
- [A loss tied most machines into one lock step](a-loss-tied-most-machines-together.md)
- [The line of a recovery read like a rollback](a-recovery-read-like-a-rollback.md)
- [Reading learnt weights right after `set_weights` took quadratic time](reading-weights-after-setting-them-was-quadratic.md)
- [Setting one weight of a list took time in proportion to the whole list](setting-one-listed-weight-copied-the-list.md)
- [Many tiny populations of equations took a third more memory](tiny-populations-kept-their-traces.md)
- [A new rate limit overlooked the earlier spikes of its stretch](a-new-limit-overlooked-the-earlier-spikes-of-its-stretch.md)
- [A script got the verdicts of whichever script had filled its store](a-script-got-the-verdicts-of-another.md)
- [A machine that paused while it computed alone was kept](a-machine-that-paused-alone-was-kept.md)
- [A steady fault was borne for up to a minute](a-steady-fault-waited-for-a-minute.md)
- [Most machines were slow, and none was relieved](most-machines-were-slow-and-none-was-relieved.md)
- [Moves cost more than they saved](moves-cost-more-than-they-saved.md)
- [A backup of a live run was refused](a-backup-of-a-live-run-was-refused.md)
- [A deletion in a full store took a run that was restored meanwhile](a-deletion-in-a-full-store-took-a-restored-run.md)
- [`remove --current` in a store that stayed full could not be completed](a-deletion-of-the-current-run-could-not-be-completed.md)
- [A run that had lost its last launch read as finished](a-run-without-its-last-launch-read-as-finished.md)
- [The two steps of a removal ended with 0 without removing](two-steps-of-a-removal-succeeded-without-removing.md)
- [A script was refused at a call whose failure it had answered](a-script-was-refused-at-a-call-that-had-failed.md)
- [A slowdown and a large part lengthened the timeouts that are promised](a-slowdown-lengthened-the-timeouts-that-are-promised.md)
- [A short run took a lossy network for a quiet one](a-short-run-missed-a-lossy-link.md)
- [Checking a model took a time that grew with the square of its size](checking-projections-took-quadratic-time.md)
- [A restored run hid a runaway from a script](a-restored-run-hid-a-runaway.md)
- [A backup took the last inputs of another history](a-backup-took-last-inputs-of-another-history.md)
- [A launch overwrote commits that still had their copies](a-launch-overwrote-commits-that-had-copies.md)
- [A repair of a sound run waited for room](a-repair-of-a-sound-run-waited-for-room.md)
- [Epochs that were given up hid the next loss](given-up-epochs-hid-the-next-loss.md)
- [The inputs of epochs that were given up were dropped silently](inputs-of-given-up-epochs-were-dropped-silently.md)
- [Readers stopped short while records were put back](readers-stopped-short-while-records-were-put-back.md)
- [A header was left without its copy](a-header-was-left-without-its-copy.md)
- [A machine that paused again was borne too long](a-machine-that-paused-again-was-borne-too-long.md)

## Tests that failed now and then

- [Neurons moved after a recovery in spite of `--no-replan`](neurons-moved-in-spite-of-no-replan.md)
- [A neuron without synapses saved its block's clock](a-neuron-without-synapses-saved-a-clock.md)
- [Tests could compare the NEST front end with itself](tests-compared-the-nest-front-with-itself.md)
- [A test of PyNN's COBA network rested on one chaotic seed](a-test-rested-on-one-chaotic-seed.md)
- [A kept state met another kind of rule](a-kept-state-met-another-kind-of-rule.md)
- [A test of the secret's renewal waited in vain](a-test-of-the-secret-waited-for-ever.md)
- [A test of Ctrl-C sent its signal several times](a-test-sent-its-signal-twice.md)
- [A test stopped the wrong rank when process ids wrapped round](a-test-stopped-the-wrong-rank.md)
- [`mpirun` signalled another test](mpirun-signalled-another-test.md)
- [The pretended nodes of an MPI test raced for one folder](pretended-nodes-raced-for-a-folder.md)
- [The checker of fault tests needed a spike in the run's last steps](the-checker-needed-a-last-spike.md)
- [A late commit made a launch refuse its own script](a-late-commit-made-a-launch-refuse-its-script.md)
- [A test of spoilt heartbeats passed only when it tested nothing](a-test-of-heartbeats-passed-when-it-tested-nothing.md)
- [The tests of memory measured the page cache](tests-of-memory-measured-the-page-cache.md)
- [A test depended on the length of its folder's name](a-test-depended-on-the-length-of-its-folder.md)
