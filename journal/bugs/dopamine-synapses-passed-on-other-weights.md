# Dopamine synapses passed on other weights than NEST's

**How it showed.** The weight that a spike carried differed by up to what is learnt in one `min_delay`, and so did weights that were clipped, read or set. A recurrent network's spikes parted from NEST's.

**Found by.** [The first fix](dopamine-weights-were-not-nests.md), which left it open.

**Cause.** In NEST that weight depends on events up to one `min_delay` after the spike. The engine gave a synapse its events in order.

**Fix.** A projection's `deliver_interval` has the engine take them in NEST's order, in `ordered/stdp/intervals.rs`. The front's rule has a `w` that changes only where NEST's does.

**What else was tried.** No rule can do it alone, even behind an axonal delay: it would have to hold any number of later events. Looking ahead only for the synapses of a late spike would give the carried weight, but not NEST's clipping, reading and setting.

**What is left.** Of 40 random recurrent networks with edits, 28 gave NEST's weights and voltages to 10⁻⁷. Seven had a new `A_plus`, which NEST also gives to the spikes that a synapse has yet to see. In four with an interval of 5, NEST had dropped a target's spike from its history before it counted that again. One had a weight set within a slice. I take its gain to have been clipped at the old weight, but did not trace that.

**Test.** `tests/pynest/test_dopamine.py`, and `tests/package/test_keys_for_nest.py` for the engine.

**Cost.** All synapses are visited in each interval, as in NEST: 90,000 took 7.7 s for 2 s with the default, in place of 0.6 (one measurement, on a loaded machine). Each takes 16 bytes more.
