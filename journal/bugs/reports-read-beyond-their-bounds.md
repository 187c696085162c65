# A report read more than its bounds

**How it showed.** For one window of 4.4 billion spikes a report took 130 s. And it read 35 million samples of histograms, where 20 million are promised.

**Found by.** The audit of e943d4d.

**Cause.** The raster and the statistics each read at least one whole window. The figure of the weights had no bound at all.

**Fix.** `budget::affordable_end` may begin inside a window. It finds out where the window's spikes lie from the sizes and the steps of its parts, so a burst at the end does not
mislead it. Variables and weights now share the 20 million samples, and a record that has too many shows its last times.

**Test.** `tests/results/test_bounds.py`.

**Cost.** The figure of many large histograms covers less time, and so do those of more than eight variables. One step and one histogram are read however large they are.

**Found later,** by the test of a huge window, which failed now and then. A part was taken to be spread evenly over its steps. If one rank was ahead of another it is not, and a raster then read 25 million spikes in place of 20.
`Store::spike_spread` now goes by the sections, each of which is a piece of one rank. That costs a read of each part's index, for the one or two windows that a figure cuts.
That test runs on two ranks again, and `the_spread_of_a_windows_spikes_is_known_although_one_rank_was_ahead` in `crates/store/tests/store/streaming.rs` does not depend on which is ahead.
