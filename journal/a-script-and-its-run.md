# Three rules match a script to its run

**Decision.** The controller of a `Simulation` keeps three rules, whatever its store holds.

1. The script gets only steps that its own instructions have computed, or that were compared with them.
2. A read is never refused by a run that has the script's first state.
3. The store can shorten or refuse a call, but not change its outcome.

No stored format has changed for them.

**The problem.** Three rounds of fixes had each patched one way in which a script met the wrong run. An independent test of scripts under faults then found four more, and one needed no fault.
The controller and the launch both decided which run was meant, and six flags remembered what earlier calls had done. Each flag was right for the case that it was added for.

## Every step is vouched for

An epoch tells the controller where it starts. That was accepted anywhere between the last known commit and the instructed step, since a lost machine may commit without saying so.

| option | why not |
|---|---|
| compare the steps alone | a run of equal length passes: 31 spikes for 50 |
| also compare the run's identity | a backup of the same run that has gone another way passes |
| require that the last commit is of this controller | a late commit of the script's own call that was cut short passes, although the script has changed its inputs since |
| a digest of the history with each reply | one history has different digests by `run` and by `advance`, and each must follow the other's store |
| the controller reads the log at each epoch | a recovery between two calls is served by a thread that may wait for nothing |
| **the machine names the epoch of the last commit, if that was its controller's** | chosen. It costs one read of a record when a steered launch opens |

The controller accepts that epoch if it has instructed it since it last took steps back. Earlier commits follow by induction. Anything else is compared with the store, or refused.
A current run with another identity is compared too, if it has the fingerprint of the script's run. A launch had always accepted such a run, and only the controller had looked away.

**A wrong guess.** The first version compared the log's epoch number with the one in the machine's message. Machines add an offset to that for each launch, so every recovery after a commit was refused. The tests that kill ranks showed it at once.

## A read is never refused

"Write nothing before the first step" would be the simplest rule, but machines meet through the store, and a fork's ranks load from it. "A run without commits gives way to anybody" would retire a stranger's run during its first window.
So a read that finds a run without commits, with its own first state and another model, is answered by a replay, as it is after one commit. That needs the network to fit on the script's machine.
The run that was begun only for reading is deleted once its successor is current.

## The store does not change an outcome

One function, `first_runaway`, gives the first verdict against some committed steps. It serves for steps that the call has computed, that the current run has, and that a retired run has. Before, only the last commit was judged,
so a script that had answered a runaway by raising its limit took another branch in its second pass.

Two records replace the flags. `Call` is the call under way, with the stage to go back to. `FailedCall` has the run that gives way, and the runaway of which the script has heard.

Three cases had been expected to stay.

- **A wild `run(300)` over a store that `advance(400)` made** has no commit at its end. The counts of the whole commit are a bound, and nearly always settle it. If they do not, the steps are replayed for the exact counts.
  Judging `run` only at the ends of stretches would have needed no replay, but a script of short stages would then hear of no runaway for 500 ms.
- **Keeping steps up to `rv.open(store).committed`** asks the store, so no rule of the controller can help. The manual now advises the time that the error names.
- **Deleting the retired wild run** turned the runaway into a `DifferentRunError`, until the run got [a note of each failed call](bugs/a-script-was-refused-at-a-call-that-had-failed.md).

An independent test of some 500 scripts found [a foreign history behind a new model](bugs/a-new-model-hid-the-steps-of-another-launch.md), [a run retired after Ctrl-C](bugs/an-interrupted-script-retired-the-steps-of-another-launch.md) and [a runaway that could not be kept](bugs/a-runaway-in-a-retired-run-could-not-be-kept.md), which are fixed.
It also found that a script which has answered an overflow was refused in its next pass, which the same note mends.

That test also found two ways in which the store of *another* script changed a verdict, though never a spike: by its `window`, and by where it had calmed its network. [A script now goes by its own rule](a-new-rate-limit-and-earlier-spikes.md).

## The test

`tests/disturbing.py` runs a seeded script undisturbed, then four times on one store with two faults at drawn records of the log, and then beside a second writer. It serves the package and the three fronts.

On the release before these rules, 26 of 40 scripts of the package failed. Among them were a wrong outcome in a second pass with `overwrite`, the refusal after an early crash, the repeated `run`, and the refusal after a calming. Beside a second writer, 1 of 30 got other spikes in silence.
After the rules had been built from their reports, some 200 scripts found five more faults in them or beside them: [three after a runaway](bugs/a-read-after-a-kept-runaway-raised.md), [one of `overwrite`](bugs/overwrite-computed-a-fronts-later-segments-again.md), and a replay for reading that outlived a change of the model, so that the script never opened the run that was to give way.
That last one showed only once the faults were also aimed at the moment when a run begins. At records of the log alone, no script had met the early crash, even on the old release.

A second writer uses the script's `window`. With another, its commits begin the count of the rate limit anew, as documented, and the script's next verdict can differ.
One more pass finds its store full from a drawn line on, until it says so, which [one wait did not](bugs/a-script-waited-for-room-in-silence.md). All disturbed passes spoil each list, array and dictionary that a line has passed or been given, which found [one more fault](bugs/a-definition-kept-its-callers-dictionary.md).
With `OLD_PYTHON` in the environment, an earlier release also finishes each script, and this one must return the same values. CI has no such release, and keeps stored examples.
Files are not spoilt: a list that has changed is refused by design, and `test_fixed_calls.py` has those cases. The test polls for its moment, so one seed does not always strike at the same step.
