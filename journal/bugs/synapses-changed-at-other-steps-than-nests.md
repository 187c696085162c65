# Synapses were read and changed at other steps than in NEST

**How it showed.** A new weight also hit the spikes that a `spike_generator` had sent in the last `min_delay`. After 100 ms with delays of 1.5 ms, a
learnt weight was 10.0 for NEST's 11.74.

**Found by.** An independent search of the connectors, with NEST 3.10 as the oracle, and two others. New tests showed that a new `p_transmit` came too
early, and never reached a parrot.

**Cause.** NEST sends the spikes of devices at once, and those of neurons when the next slice of `min_delay` begins. The front treated all like
neurons, and the ranks learn a fixed `min_delay` after a spike, which is the same only at the end of a slice.

**Fix.** `nest/_weights.py` has the one function that says when a change is due. In mid-slice a change of plastic synapses waits for the slice's end,
and a read takes a fork there: those weights depend only on the past. A latency of one step was rejected, since a `set` would come too late. So was
running the real simulation ahead, since the script may still change it. Generators that are relayed now take new weights too. A projection has one `p_transmit`,
so a new one is refused where delays differ.

**Test.** `tests/pynest/test_slices.py`, and `test_a_generators_spike_keeps_the_weight_that_it_was_sent_with` in `test_generators.py`.

**Cost.** A read in mid-slice takes 0.15 s for 1,000 synapses, where it took 2 ms, and 3 s once the script has fired 800,000 spikes. It needs memory
for a copy of the network on the script's machine, and is refused without it.
