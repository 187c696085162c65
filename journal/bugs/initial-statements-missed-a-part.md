# `initial` statements did not see a value that was set for a part

**How it showed.** With `initial="v = E_L + rand(); h = 2*v"`, `cells[:1].set(v=-40)` before a simulation's first step left `h` at -129.9, where -80 is right.

**Found by.** An independent search of the clients.

**Cause.** A model replaces a statement for all neurons of a population or for none. The package caught that refusal and made an assignment at time 0, which comes after the statements.

**Fix.** A simulation knows its seed. So the engine works the statements out for each group of neurons that were given the same variables, and the run gets the outcome as its own initial values. The other neurons keep their bits.

**Test.** `test_initial_statements_see_what_is_set_for_a_part_and_the_others_keep_theirs` in `tests/package/test_own_inputs.py`.

**Cost.** Such a run's model has a list by neuron for each variable that a statement works out, and the script's process computes those.

**Tried in vain.** On paper: listing only the variable that was set. With `h = 2*v; v += 1` that changes `h` of the other neurons.

**Mended later.** Where such a variable passed to another run from time 0 or to a saved model, no seed was known, and it stayed an assignment. Now an initial value may have an `except` without `all`, and the statements hold for the other neurons.
It is still an assignment if no other variable follows from it, so that the runs of numerics 7 which were right resume. The test is `test_initial_statements_see_a_part_that_passes_to_another_run`.
