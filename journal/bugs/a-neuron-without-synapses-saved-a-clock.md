# A neuron without synapses saved its block's clock

**How it showed.** `an_edit_in_place_gives_the_same_coupling` failed once with a seed that had passed before: two states differed in `projections.10.caught_up`. No release has that column.

**Cause.** A block keeps one clock for each projection, and saved it for all its neurons. In a block without synapses of that projection the clock means nothing: it was 0 after a load, and missed the modulator's events.
So a neuron without synapses saved one number if its block's other neurons had any, and another if not. Its `target_notes` were cut at that clock too.
The engine splits blocks by their measured times, and loads the parts. A split just before a save thus changed the column, which explains why the seed did not decide. That very run was not reproduced.

**Could a result change?** Not by these values, which were too low, since a load took the greatest clock of a piece. But a clock that was too high would have made its neighbours' synapses skip events.
An empty block kept such a one after a rollback, until an earlier fix set it to 0 there. That fix mended one path, and left the others.

**Fix.** The clock belongs to synapses. A neuron without any saves 0 and all its notes, and no load reads its clock.

**Test.** `a_neuron_without_synapses_has_the_same_state_in_any_block`, and `the_saved_clock_of_a_neuron_without_synapses_takes_no_event_from_others`. The random tests of splits and restarts now also pass their last state
through other blocks without a step, which is what a late split does.

**Cost.** A look-up for each neuron in a save and a load. It was not timed.
