# Three rarer differences from Brian

**How it showed.** A `SpikeMonitor` listed a generator's spikes of one step by neuron, and Brian does so by time. Synapses with `v = w` took them in that order too. With `refractory=inf*ms` no neuron fired.

**Found by.** Leads of two independent searches.

**Cause.** The engine sorts spikes by neuron. An infinite period overflows Brian's count of steps, so that NumPy has no refractoriness at all.

**Fix.** The recorder takes the generator's order, and the other two are refused.

**Still open.** Other statements that do not commute, such as `v = v*w + 1`, still take such spikes by neuron. Refusing all but additions would stop plain scripts with `clip` or `v += w*(E - v)`, whose order matters only for the rounding.

**Test.** The monitor `Q` in `tests/brian/test_state.py` with its expected failure, and `test_refusals.py`.

**Cost.** None.
