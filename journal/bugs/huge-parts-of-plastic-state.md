# A part of plastic state held 170 MB in place of 16

**How it showed.** With 250,000 sources, the state of a block went into one section. The plan counts the parts that a machine holds as 16 MiB each.

**Found by.** The audit of e943d4d.

**Cause.** Each piece of a block's state repeated the last spikes of all its sources. So that this added little, a piece was never cut below 32 times their size.

**Fix.** If those common columns are large, they are left out of the pieces and follow in *supplements*, which are cut to size too. A supplement is a section with
only common columns. It is loaded like any other, in any order, and does not count when a reader checks that it has each neuron once. Older stores have none.

**Test.** `the_parts_of_plastic_state_are_small_however_many_the_sources_are` in `crates/cli/tests/processes/memory.rs`, and
`the_state_of_many_sources_is_cut_into_small_pieces_that_load_in_any_order` in `crates/engine/tests/engine/plasticity.rs`.

**Cost.** An addition to format 3. The state of one neuron is still never cut.
