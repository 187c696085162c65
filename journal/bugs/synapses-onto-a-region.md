# A projection onto a region of a sheet was counted up to 30 times too small

**How it showed.** A plastic column of 1 by 1 in a sheet of 4 by 4 was counted as 4 million synapses and had 51 million. It took 660 MiB under `--memory 300MiB`, and the report gave 13 inputs a neuron for 160.

**Found by.** A tester of the Python package.

**Cause.** The sample counted the partners in the whole sheet, and multiplied them by the share that the part has of it, as if the part were spread evenly.

**Fix.** `PartnerSample` takes `Chosen` partners, counts only those in each cell, and refines only cells that hold some. The first sample is kept for the two numbers that size the cells in which
synapses are drawn, so no synapse changes. The estimate has its own file now, `check/spatial_estimate.rs`.

**Test.** `the_estimate_holds_between_parts_of_a_sheet` in `crates/wiring/tests/spatial.rs`.

**Cost.** One more sample for such a projection. A model that only seemed to fit its `--memory` is now refused.

**Found later.** A tester of that fix found that the new sample also judged the weights of formulas, and refused 19 of 384 models that had been accepted, begun runs among them.
Weights are judged by the old sample again (`test_drawn_weights_between_two_distant_regions_are_accepted`).
