# In large layers, a node on a mask's edge or a delay at a half step could differ without the warning

**How it showed.** Two of 2,000 nodes lay exactly a mask's radius apart, and `Connect` said nothing.

**Found by.** A reading of the project's own records for differences that were only described.

**Cause.** Only some nodes were searched.

**Fix.** If the script gives the positions and no pair is left to chance, all pairs are searched. The wiring lists the rule with its mask moved a little each way, and only the nodes whose partners differ are tested exactly. The first try moved it by 10⁻¹⁰ and found nothing, since the wiring has a margin of 10⁻⁹. Beyond 10⁸ synapses the call always warns.

Among random pairs a sample is enough: NEST would have drawn other pairs anyway, and an edge that few nodes share changes no statistic. For the same reason the estimate of `min_delay` beyond 4 million random delays is no bug. NEST's own is a draw, and the estimate is a likely one.

**Test.** `test_a_single_pair_on_an_edge_is_found_in_a_large_layer` and the test after it in `tests/pynest/test_space.py`.

**Cost.** Such a `Connect` lists its synapses twice in the script's process, and once more for delays by distance.
