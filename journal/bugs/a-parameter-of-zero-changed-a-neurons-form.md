# A parameter of 0 changed what a neuron holds and shows

**How it showed.** With `refractory="(2 + k*x)*ms"`, a stage that took k to or from 0 was logged, and then no rank could load the state. `replay` of an expression that a stage had made unrecordable panicked.

**Found by.** An independent review of live edits.

**Cause.** Both are decided after constants are folded. A replay asked only the run's first model.

**Fix.** A period that could change with other parameters is counted as one that does. The steps that an old state has left are converted as it is loaded.
That would give other bits to a period that draws or begins within a step, so there a change that needs a column which the state lacks is refused before it is logged. A replay asks each model of its span.

**Test.** `tests/package/test_edits.py`, and `test_old_loops.py` for an old state.

**Cost.** Six more operations a step for neurons with a changing period.

**Not done.** Deciding what can be recorded before folding would refuse recordings that work today.
