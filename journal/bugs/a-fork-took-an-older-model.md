# A fork joined its parent's older model to a later state

**How it showed.** `ranvier run P --from P --out F` was still checking its model when `P` went on with a change. `F` began from the new state with the old model, which undid the change without a word.

**Found by.** The author of [another fix](an-extension-began-anew.md), by reading.

**Cause.** The model and the state are read at different times, and only the identity of the run tied them together.

**Fix.** A model that is taken from a run keeps the fingerprint of that run's changes. A fork or a sweep is refused if its parent has others by the time at which its state is chosen.

**Test.** `a_fork_with_its_parents_model_does_not_take_the_state_of_a_later_model` in `resuming.rs`. The sweep makes the same check, and has no test of its own.

**Cost.** Such a command has to be given again.
