# A periodic Brian generator left out spikes that Brian makes up for

**How it showed.** After `run(14*ms)`, a generator got spikes at 1, 3, 5 and 7 ms with a period of 10 ms. All of Brian's modes fire the first two at 14 ms, and the device left them out. So it did after a time in which the generator was not active.

**Found by.** An independent test of the Brian device.

**Cause.** Brian fires all spikes from its `_lastindex` up to the present step. The device followed that index only without a period.

**Fix.** One rule for both: the spikes from the index on are due, in the first step at the earliest. With a period, the index goes back to 0 where Brian's does. A neuron that would fire twice in that step is [refused](brian-generator-dropped-a-second-spike.md).

The same search found that `restore` can leave steps beyond the period. Brian never reaches those, and now the device does not.

**Test.** `test_a_periodic_generator_makes_up_for_the_spikes_that_brians_does` and the test after it in `tests/brian/test_synapses.py`, and the case "missed spikes" in `tests/brian/test_refusals.py`.
