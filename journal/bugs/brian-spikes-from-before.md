# Synapses that were switched on delivered spikes from before

**How it showed.** 160 deliveries for Brian's 130, if the next `run` was shorter than their delay.

**Found by.** An independent test of the Brian device.

**Cause.** Each queue was filled with all recent spikes of its source, also those that were only repeated for another pathway.

**Fix.** A queue keeps what it had and gets what was fired since. A pathway is deaf until the youngest spike that is not its own has passed.

**Test.** `test_synapses_that_are_switched_on_do_not_get_the_spikes_on_their_way` in `tests/brian/test_running.py`.

**Cost.** None.
