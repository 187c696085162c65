# Each stage stored all earlier weights of a list again

This fix has been replaced: [the weights of a list are state](../weights-of-lists-are-state.md).

**How it showed.** 40 stages that each set the weights of 5,000 listed synapses took 76 MB.

**Found by.** A developer of the fix for the other inputs of a stage.

**Cause.** A stage logs a whole model. The weights of a list are no part of the state, so that model has all earlier assignments to them.

**Fix.** Once those pass 4,096 numbers, a stage takes its first step as `advance` does. Its edits are then stored as edits, and its launch finds its model in force. `run.models()` gives the model with which each stage ends.

**Test.** The last two of `tests/package/test_own_inputs.py`, and the random scripts.

**Cost.** Such a stage saves its state once more.

**Tried in vain.** On paper: dropping assignments that a later one has replaced. The scale of the sums follows from all of them, and factors are never replaced. A record that refers to the one before would make every reader read the whole log.

**Left.** A change that takes a whole model, as by `model.set`, still logs all those weights.
