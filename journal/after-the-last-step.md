# All that a script gives after its last step is stored

**Decision.** The file beside the log that held a script's last weights and spikes also holds its last variables, and its whole model if it has changed that since the last step.
A launch that names the store as its model goes on with all of it. This completes [the first fix](bugs/inputs-after-the-last-step-were-lost.md) and [the second](bugs/last-weights-missed-extensions-and-copies.md).

**The problem.** A loop usually ends with a `set`. Extending its run by the store went on without that, in silence. An edited stage also copied the file only after its run had become current, so a kill in between lost it.

**The options.**

1. *Store only the variables.* They are inputs of the run, as weights are. But parameters and stimuli are changes of the model, and they are what most loops set.
2. *Store the edits.* They are small, but `model.set` has no edit, and they apply only to a model that is spelt like the script's.
3. *Log a change.* The run would count as unfinished.
4. *Store the whole model.* Chosen. It is written only if the script has changed it since the last step, and the store gets copies of its lists.

**What cannot be told apart.** A script may set a parameter for its next trial, just before `reset`. That looks the same as a last input of this trial. So a launch that takes such a model lists what differs,
and one that names a model keeps that model. A model with which the run cannot go on is not stored.

**Details that were not foreseen.**

- A change that takes a whole model waited in Python for the next call, which never came. It is now sent when the simulation leaves its store, also from a finalizer.
- Whether a run has gone on with its last inputs is read from its next model. That fails for a last model under overrides, so the change names the digest of the model that it was made of.
- A script's `Model` carries its last variables into a launch by itself. It then replaces those of the store, or a distribution would be drawn twice.
- `save` no longer writes the inputs into its copy. The simulation has left its store by then, so the copy has them.

**Tests.** `tests/package/test_last_inputs.py`, and the random scripts and loops.

## An independent test

A model that wrote none of this signalled or killed 94 scripts or their machines while they closed, each after one to four random last calls. An extension had all those inputs whenever the script had ended with 0.
Some scripts that got SIGKILL had not stored them yet. Running a script again always did. S3 and lists were not tried.
