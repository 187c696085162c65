# The Brian device knew a variable of a synapse by its name

**How it showed.** With `room = 1 - w : 1` in the model and `w += apre*room` in `on_post`, no weight ever changed. From 20,000 synapses on, `delay` in `on_pre` was an independent draw,
or a `KeyError`. A random number that was used at both ends of a synapse became two. `x -= is_on` with a boolean, and a `TimedArray` with the column `j` in synapses that learn, ended in Python's own errors.

**Found by.** An independent test of the Brian device, and a trial of public reports.

**Cause.** Within a subexpression Brian calls `w` something like `_room_synapses_w`, and the engine's variable was named after that. So there were two, and the script read back the one that never changed.
A drawn `delay` was taken for a drawn weight, which has another stream. Each end's statements drew their own temporaries. The errors came from negating a boolean array, and from the trial values of
[the guessed scales](brian-guessed-scales.md).

**Fix.** A synapse model has one variable for each array and way of indexing it. A delay is never drawn as a weight. Statements that share a random number stay together in the synapse. The sign of `-=` goes into the receptor.

That went too far in one case, which a second independent test found. Brian loads each name once, so a subexpression misses what the same event has changed before it, the decay of a trace included.
With `on_post="w += ltp"` the device gave 0.447, which the author meant, and Brian 0.577. Such a name now reads the one variable as it was before the event. Only with NumPy, in a pathway that also changes a neuron, does Brian load it anew, and so does the device.

**Test.** `test_a_subexpression_has_the_values_from_before_the_event` and `test_a_synapse_reads_the_delay_that_was_drawn_for_it` in `tests/brian/test_values.py`, `test_a_draw_is_the_same_wherever_it_is_used` in `tests/brian/test_synapses.py`, and the subexpressions,
booleans and tables of `tests/brian/exact_scripts.py`.

**Cost.** Code that reads a drawn `delay` lists the synapses.
