# Brian's slow synapses take long to build if they are not listed by their sources

**This is open.**

**How it showed.** 500 sources onto 4 neurons, with a delayed `on_post` and pairs in a random order, took 7.3 s of CPU for 2.1 s before. 3,000 onto one neuron did not end within a minute. The results are right.

**Found by.** A further independent test of the Brian device.

**Cause.** [To add in Brian's order](brian-slow-synapses-summed-first.md), `_additions._layers` begins a further receptor and projection wherever that order descends: 258 projections here. In a profile of a `run` of 7.6 s, 4.2 s went into checking the model again for each of them.

**Options.** A limit on the layers would give up Brian's last bits, and with them its ties with a threshold, so it was not taken. Numbering the unfolded synapses in the order of Brian's queue would need one layer, but changes every array, link and monitor of them. That was not tried.

**Test.** None.
