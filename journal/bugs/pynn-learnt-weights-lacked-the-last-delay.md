# PyNN's learnt weights lacked the spikes of the last delay

**How it showed.** `get("weight")` gave 1.0 for NEST's 1.083, 4 ms after a spike with a delay of 5 ms.

**Found by.** An independent search of the connectors.

**Cause.** The engine takes a spike into a plastic synapse when it can first act on the target. NEST does so when it is sent.

**Fix.** `Segment.ahead` forks the run on the script's machine, and takes the fork just so far that all spikes up to now have been taken in, and no later one.

**What else was tried.** A `latency` of one step was considered, and not built. It would still miss a spike in the last step, which round spike times make common. It
would also have the ranks of every plastic network exchange in each step, and change the model of existing stores.

**Test.** `test_learnt_weights_show_each_spike_from_its_step_on` in `tests/pynn/test_beside_nest.py`.

**Cost.** A script that reads learnt weights holds the network twice, and each read takes a fork. No spike changes.
