# A neuron without synapses saved its block's clock

**Found by.** CI, and apart from that by an independent test of runs on many machines.

**How it showed.** `an_edit_in_place_gives_the_same_coupling` failed once with a seed that had passed before: two states differed in `projections.10.caught_up`. For a sparse `lazy` rule with a modulator, one thread saved 1321 for all 4,000 neurons, and eight saved 0 for 2,720 of them.

**Cause.** A block keeps one clock for each projection, and saved it for all its neurons. In a block without synapses of that projection the clock means nothing: it was 0 after a load, and missed the modulator's events.
So a neuron without synapses saved one number if its block's other neurons had any, and another if not. Its `target_notes` were cut at that clock too.
The engine splits blocks by their measured times, and loads the parts. A split just before a save thus changed the column, which explains why the seed did not decide.

**How far that is confirmed.** With the fix taken out, the two tests below fail, the first in that very column, and the case with eight threads passes only with the fix. The failure of the random test itself did not come back:
without the fix its 24 cases passed under four seeds for the blocks' costs. So the cause explains all that was seen, but that run was not reproduced.
The engine's tests now draw those costs from their seed (`Config::cost_seed`), so the next such failure will repeat.

**Could a result change?** Not by these values, which were too low, since a load took the greatest clock of a piece. But a clock that was too high would have made its neighbours' synapses skip events.
An empty block kept such a one after a rollback, until an earlier fix set it to 0 there. That fix mended one path, and left the others.

**Fix.** The clock belongs to synapses. A neuron without any saves 0 and all its notes, and no load reads its clock.

**Test.** `a_neuron_without_synapses_has_the_same_state_in_any_block`, and `the_saved_clock_of_a_neuron_without_synapses_takes_no_event_from_others`. The random tests of splits and restarts now also pass their last state
through other blocks without a step, which is what a late split does.

**Cost.** A look-up for each neuron in a save and a load. It was not timed.
