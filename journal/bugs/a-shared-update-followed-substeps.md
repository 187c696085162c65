# A shared variable followed each neuron's substeps

**How it showed.** Under `input_within_step`, a `(shared)` sum differed between neurons.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** `update` ran after each neuron's own first substep, where time and shared derivatives stand at different points.

**Fix.** Statements for shared variables run at the end of the step if that moment matters to them.

**What else we considered.** A refusal would have made the models of existing stores unreadable. Moving all shared statements would have changed models that were right.

**What went wrong.** At first any shared derivative put those statements off, even an unrelated one. An independent trial of the fix found that: `test_an_unrelated_shared_equation_delays_no_update`.

**Test.** `test_a_shared_variable_is_the_same_whatever_substeps_each_neuron_takes`.

**Cost.** None that we expect.
