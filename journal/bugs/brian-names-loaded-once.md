# A subexpression saw a new value, where all of Brian's modes see the old one

**How it showed.** With `released = u*r`, `u += 0.2*(1 - u); x += released; y += 0.1*(1 - y)` gave x = 1.68, and 0.6 in Brian. A static pathway and a subgroup's `run_regularly` differed too.

**Found by.** A further independent test of the Brian device.

**Cause.** [The earlier fix](brian-a-variable-by-its-name.md) guessed that NumPy's mode loads arrays for each statement whenever a pathway changes a neuron. It does so only if `vectorise_code` succeeds. If a statement writes a neuron's variable that has been read by that name, it falls back on a loop that loads all once, as Cython does.
Receptors never asked, and neither did code outside pathways.

**Fix.** `Code.loads_for_each_statement` has Brian's own condition, and all other code loads each name once. A receptor copies such a value before its first statement, but only if it reads it after a change, so other models keep their text.
`x_post` beside `x` is such a name too. If both are set, Brian writes one over the other, and the device now refuses that.

**The manual was wrong too.** It said that the device follows NumPy where the modes disagree. But NumPy reads `drive = 1 - x_post` once for all spikes of a step: `x += 0.3*drive` gives 0.99 for three spikes. Cython and the device give 0.882, which is what an author means, so the sentence changed.

**Test.** `test_a_pathway_that_changes_a_neuron_loads_its_names_when_brian_does` and the two tests after it in `tests/brian/test_synapses.py`.

**Cost.** One assignment for each spike and such name.
