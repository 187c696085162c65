# Two statements of one Brian pathway added in another order

**How it showed.** With `on_pre="v += w; v += 0.1; w *= 0.9"`, a voltage of 0.3 and a weight of 0.2, the target passed `v > 0.6`, and in Brian it does not. Slow synapses with `v += w; v -= u` differed in the last bit too.

**Found by.** An independent test of the Brian device. The slow synapses were found by trying the siblings of [another bug](brian-slow-synapses-added-last.md).

**Cause.** The fixed amount went to a static receptor, which acts before the synapses that learn. Slow synapses summed their amounts for one variable before they sent them.

**Fix.** A statement that adds to a variable after one that learns stays with the synapses. Slow synapses send each statement's amount by itself.

**Test.** `test_the_statements_of_a_pathway_that_learns_add_one_by_one` in `tests/brian/test_order.py`.

**Cost.** One more copy of the synapses for each such statement.

**What stays.** With several spikes onto a neuron in one step, Brian with NumPy goes statement by statement, and with Cython spike by spike. The device gives one of the two.
