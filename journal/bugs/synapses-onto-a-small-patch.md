# `plan` counted 0 or 2 billion synapses for 28 million

**How it showed.** From a large sheet onto a small patch, the run either passed its `--memory` or was refused.

**Found by.** The audit of e943d4d.

**Cause.** The count was the mean over 24 sources, of which none or one lay above the patch.

**Fix.** If one sampled source has more than twice the mean, 24 targets are sampled too, and the more even sample counts. The old number also sizes
the cells in which synapses are drawn, so it is kept for that as `sampled_synapses`, and no synapse changes.

**Test.** `the_estimate_holds_between_a_large_sheet_and_a_small_patch` in `crates/wiring/tests/spatial.rs`.

**Cost.** A second sample for such projections. Two large sheets that meet only at a corner are uneven from both ends, and [need a third](synapses-between-two-corners.md).
