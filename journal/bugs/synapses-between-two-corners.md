# `plan` miscounted the synapses between two sheets that meet at a corner

**How it showed.** Two sheets of 4 million neurons overlapped by a 400th. The count was off by more than a factor of two, and so was the memory.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** The count came from 24 neurons of either sheet, which are too few to find the corner.

**Fix.** If the samples from both ends are uneven, the sources within reach of the targets' bounds are divided into cells, and one neuron of each cell is sampled.

**Test.** `the_estimate_holds_between_two_large_sheets_that_meet_at_a_corner` in `crates/wiring/tests/spatial.rs`.

**Cost.** About a hundred more neighbourhoods to look at, for such projections only. No synapse changes.
