# Weights that were set after the last step were lost

**How it showed.** A script ended with `set_weights`. The store's weights lacked that, as did `simulation.results.weights()` and a run that another launch extended.

**Found by.** An independent search as a user.

**Cause.** An input is committed with the window in which it first acts. The store only noted that some were missing.

**Fix.** That note now holds the weights and the spikes. Readers of the store's end apply them, by the code that answers a live `weights`. A launch with `change_at` there inherits them,
and one that extends the store's own model becomes such a launch. So they enter the log as an ordinary change before any step depends on them.

**Test.** `tests/package/test_last_inputs.py`.

**Cost.** One small read when a script closes a run, and for each reading of weights.

**Tried in vain.** On paper: logging the change at once. The run would count as unfinished, and a stage's `Run` could not be told from the script's last word.

**Found later,** by a tester of this fix. A repeat that failed before it gave them erased them. Now only a script that is closed without an error takes them back.

**What is left.** [Extensions and copies](last-weights-missed-extensions-and-copies.md) were mended later. So were [variables and parameters](../after-the-last-step.md).
