# A `weight_recorder` gave two spikes of one step the same weight

**How it showed.** Both events had the weight after the second spike.

**Found by.** An independent search of the connectors, with NEST 3.10 as the oracle.

**Cause.** The recorder reads the weights between steps, and the ranks apply all spikes of a step at once.

**Fix.** Only in part. Spikes with listed times are held back until the step before theirs, where a fork is given the first, and another the first
two, and so on. Random trains do not get that: a thousand Poisson parrots at 10 Hz have five such steps in each second, and a fork takes from 0.15 s
to seconds. Undoing the last depression in Python would repeat each rule there, and fails at a weight of 0. The whole fix is for the engine to report
the weight at each spike, which would also end the recorder's stops. Still wrong too: a fork does not see a `set` within the same `min_delay`, nor two
spikes that were sent in different runs, nor those of the very first step.

**Test.** `test_a_weight_recorder_has_the_weight_of_each_listed_spike_of_a_step` in `tests/pynest/test_slices.py`.

**Cost.** A commit and a fork for each further spike in such a step.
