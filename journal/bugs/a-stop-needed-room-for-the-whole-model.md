# A stop needed room for the whole model

**How it showed.** A machine was lost, the others could not hold the model, and they were stopped. They exited with 75 and committed nothing new.
The same happened if a spare with enough memory was stopped before it had stepped in. And with a `--timeout` of over 25 s, a stop gave up before a silent machine was given up.

**Found by.** An independent search of the cluster under faults, and a tester of [the earlier fix](a-stop-lost-its-work-with-the-leader.md).

**Cause.** A commit needs all neurons at one step, and only a plan that fitted could bring the lost ones there. The grace of a stop was fixed.

**Fix.** If no plan fits and a stop has work to save, the leader deals out the lost neurons all the same, in a plan with *turns*. The recovery is the usual one, but each rank has an engine that builds one lot of neurons at a time,
and keeps the states of the others in temporary files. The survivors' neurons are one lot, which rests there while the inherited ones catch up. The lots then go to the last step together, a shortest delay at a time.
The epoch ends with that commit. So a spare may leave: no stop needs it any more. The grace is at least three timeouts.

**Rejected.** The survivors cannot simply save first and replay afterwards: they stand at different steps, and those behind need the lost neurons to go on.
Computing everything again in two halves would only reach the slowest rank's step, and take the whole window once more. Saving the survivors' steps without a commit needs a new kind of record, and shows readers nothing.

**Wrong at first.** The first two builds changed nothing. A leader that waited for memory had already noted that there was nothing to save, and let the machines go before it decided again. And its planner remembered that these machines were too small.

**Found later.** A tester of this fix wrote cases for three more gaps. A stop tried a machine again and again that was cut off or could not save, if its memory was needed. Turns now come first.
A small spare was dealt as many neurons as any other, and now takes no part. And turns in several lots went on although enough machines had come. Those now take all steps again.

**Mended later.** [Spikes without room](kept-spikes-were-dropped.md), [a script between its calls](no-recovery-began-between-two-calls.md), and [a doubled timeout](a-stop-ignored-a-doubled-timeout.md).

**Test.** `a_stop_commits_every_step_although_the_survivors_cannot_hold_the_model` with real processes, and `a_stop_waits_until_a_silent_machine_is_given_up` in the simulation. There `survivors_that_cannot_hold_the_model_commit_every_step_in_turns` has the protocol's side.

**Cost.** Such a stop needs room for the state in `TMPDIR`. Without that the rank says so, and the steps are lost as before. With 8,000 neurons that learn it took 2 to 3 s.
If the lost neurons need several lots, each shortest delay of the window costs a build of each, which can take far longer than the steps did.
