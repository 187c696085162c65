# After a region was recorded, Python refused to record anything else of its population

**How it showed.** `E[Circular(0.5)].record_signal(...)` and then `E.record("V_m")` failed with "this is a region, and the population has no positions".

**Found by.** The first test of a region's signal.

**Cause.** Each call checks the population's whole `record` on a small stand-in. That had positions only if the present call chose a region.

**Fix.** The stand-in has them if any entry that is checked has a region.

**Test.** `test_a_region_s_signal_is_that_of_the_neurons_that_lie_in_it`.
