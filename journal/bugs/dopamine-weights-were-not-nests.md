# Dopamine synapses did not learn NEST's weights

**How it showed.** With NEST's default `deliver_interval`, 400 synapses between parrots at 20 Hz differed from NEST's by up to 1.1 after 5 s, and were 0.1 lighter on average. What they had learnt had a standard deviation of 2.1.

**Found by.** [The pass through NEST's synapses](../nests-synapses-and-neurons.md), which took it for impossible, since the ranks take events in order.

**Cause.** NEST's transmitter takes its synapses to the end of a slice before the spikes of that slice are delivered. Each such spike takes its synapse back, by running the decays backwards.
On the second way forward the target's spikes count again, and the modulator's are there from the start.

**Fix.** What that leaves at the end of the slice depends only on the past. So `nest/_dopamine.py` has a rule with four more variables, which adds both effects when the later spike comes.
A store of numerics 7 keeps the library's rule, which is the paper's. I first told generators apart, since they send at once, but NEST does not let them have such synapses.

| the largest difference from NEST | before | after |
|---|--:|--:|
| learnt weights after 5 s | 1.1 | 10⁻¹² |
| the same with bounds 2 from the initial weight | 1.1 | 0.0006 |
| the weights that spikes carry, over 2 s | 0.42 | 0.0004 |

**What failed.** The last two rows. In NEST, the weight that a spike carries depends on events up to one `min_delay` after it, and so does the moment at which a weight is clipped. A rule's statements cannot see those events.
The engine would have to give them to a synapse before the spike, which was not tried. The spikes of a recurrent network of 50 neurons now part from NEST's after 125 ms, and did after 48.

**Test.** `tests/pynest/test_dopamine.py`. What still differs [is refused](../differences-from-nest.md).

**Cost.** Up to 32 bytes more for each synapse. 90,000 of them took 1.9 s for 5 s, in place of 1.0 to 1.4, on a loaded machine. `deliver_interval` cannot change after `Simulate`.
