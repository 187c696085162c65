# Further Brian pathways that only add were refused beyond 16 synapses onto a neuron

**How it showed.** `x += w*(rand() > p)`, `x += w*(E_pre - v)`, `ok = int(rand() < p); x += w*ok` and `x += w*gain(t, i)` were refused. The manual did not say so, and the error advised the form that three of them had.

**Found by.** A further independent test of the Brian device.

**Cause.** A chance was known only as `rand() < p`, and products of sums were not multiplied out.

**Fix.** The first two now run. Multiplying out is tried last, since it rounds in another way, and never for code that draws, since it would repeat a draw.
The other two need a second value with each spike, or a proof that a temporary is used once. They are still refused, and now the manual and the error say so.

**Test.** `test_many_synapses_onto_a_neuron_may_have_values_that_differ` and `test_each_static_synapse_may_have_its_own_chance_or_noise` in `tests/brian/test_synapses.py`.

**Cost.** A projection for each term.
