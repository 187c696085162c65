# After `set_spikes`, a generator's spikes that were on their way lost their order

**How it showed.** Neurons 2, 1 and 0 fired within one step, with `v = 0.5*v + w` and a delay. After `set_spikes` before their arrival, v was 0.425, and 0.275 in Brian.

**Found by.** A further independent test of the Brian device.

**Cause.** [The earlier fix](brian-a-generators-order.md) looked such spikes up in the generator's present list, and gave any that was gone the rank 0.

**Fix.** A pathway's queue keeps their order, so `store`, `restore` and the undoing of a run carry it along. The lookup is gone. A refusal was the other option, but to spare the usual trials on the grid it would have had to know the old order as well.

**Test.** `test_a_generators_spikes_on_their_way_keep_their_order_after_set_spikes` in `tests/brian/test_synapses.py`.

**Cost.** Each segment sorts a generator's spikes once.
