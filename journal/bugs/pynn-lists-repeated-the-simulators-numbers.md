# PyNN's lists and cells repeated the numbers of the simulator's own generator

**How it showed.** Two connectors by distance with a `NativeRNG`, or with none, joined the same pairs with the same weights. Drawn parameters of cells were equal too.
Without a seed they changed each time that the script ran.

**Found by.** An independent search of the clients.

**Cause.** PyNN draws from copies of a generator, and only rules went through `Streams`.

**Fix.** All that PyNN draws passes `Streams.drawing`. It replaces such a generator if it has no seed, or is in a state that has been used. So a first use keeps its
numbers. NEST's backend repeats the pairs of connectors without a generator, but the manual promises that they differ.

**Test.** `test_the_simulators_own_generator_repeats_no_list_and_no_value_of_cells` and the next in `tests/pynn/test_seeds.py`.

**Cost.** Such scripts get another network, and do not resume their earlier stores.
