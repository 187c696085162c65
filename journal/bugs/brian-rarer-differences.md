# Three rarer differences from Brian

**How it showed.** A `SpikeMonitor` listed a generator's spikes of one step by neuron, and Brian does so by time. Synapses with `v = w` took them in that order too. With `refractory=inf*ms` no neuron fired.

**Found by.** Leads of two independent searches.

**Cause.** The engine sorts spikes by neuron. An infinite period overflows Brian's count of steps, so that NumPy has no refractoriness at all.

**Fix.** The recorder takes the generator's order, and the other two are refused.

Static synapses have since come to [follow that order](brian-a-generators-order.md), in place of most of that refusal.

**Test.** The monitor `Q` in `tests/brian/test_state.py`, and `test_refusals.py`.

**Cost.** None.
