# A live run's own inputs were lost, repeated or passed on

**How it showed.** - A lesion went when its list's weight 30 became 30.0, and a model's own assignment left `run.model` when it was respelt.
- `run.model` had spikes from `fire`, and lacked the `times` that were set. A fork lacked the spikes that were still to be fired, or fired them twice.
- `scale_weights` and then a new weight acted in the reverse order. After 65 spikes in one step, no whole model was taken any more.
- A variable that was set at the start of a trial stayed in all later ones, unless weights had been read first, which also changed its draws.
- A fork from `simulation.results` lacked what had been done since the last step.
- Each stage stored the inputs of all earlier ones. A `dt` that was set after `Simulation(model)` gave wrong times.
- A repeated script was refused if a `run` had taken the place of an `advance`.

**Found by.** An independent review of live edits, a search of the clients, and a tester who followed the manual.

**Cause.** Python, the editor, the stage's file and the store each had a copy of the edited model, and their own rules for what to forget. Nothing told a fired spike from one of the model's.

**Fix.** The editor keeps one ordered list, `RunInputs`, beside the model, and a whole model replaces only the model. The list is written into a launch's model with marks, and a fork takes it out of its
parent's by those. Python keeps neither edits nor a clock. New `times` are an edit of their own. A repeated script is compared with its store by the models that both have at each step, however those came about.
`simulation.results` carries what the store does not have yet.

**Test.** `tests/package/test_own_inputs.py`, and `test_random_scripts.py`, which carries seeded scripts out in ten ways.

**Cost.** The script's process checks each whole model and holds it twice, also if it only calls `run`. An edit of several parts of one population copies the model. The previous release cannot read the model of a run with the new keys.

**Choices.**
- Logging the last step's inputs for a fork would have given them to forks of the stage's `Run` too, and the next trial's parameters to the last trial's store.
- Making every variable at time 0 an assignment is simpler, but changes the draws of scripts that had no bug. So it stays an initial value, under `initial_of_run`, until the run's first other input.
- Dropping a lesion as soon as its list has another weight would let a read decide what 30, 40 and 30 again within one step give. It is set aside until the next step.
- Weights that a script sets after its last step never reach its store. Having the store pass them on failed on paper: an existing fork could not tell them from its own once the parent is gone.
  So the script leaves a mark, and a fork of that store without a time is refused.

**Found later.** An old store cannot tell fired spikes from `times` that were set. The first fix guessed by the fork's model, and a tester showed that a fork then fired times which it had replaced.
Such a store now passes its spikes on as it always did, with its model. A stage still stores all weights that a list was ever given, since its weights follow from all of them.
