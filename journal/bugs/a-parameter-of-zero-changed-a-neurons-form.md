# A parameter of 0 changed what a neuron holds and shows

**How it showed.** With `refractory="(2 + k*x)*ms"`, a stage that took k to or from 0 was logged, and then no rank could load the state. `replay` of an expression that a stage had made unrecordable panicked.

**Found by.** An independent review of live edits.

**Cause.** Both are decided after constants are folded. A replay asked only the run's first model.

**Fix.** A change that needs a column which the state lacks is refused before it is logged. A replay asks each model of its span.

**Test.** `test_a_replay_goes_by_the_model_of_its_time`.

**Cost.** None.

**Not done.** Deciding what can be recorded before folding would refuse recordings that work today.
