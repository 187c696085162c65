# Assignments and drawn weights of drives took memory that no plan counted

**How it showed.** With 500 assignments or 500 such drives for 100,000 neurons, `plan` said about 30 MiB, and the run took 800 or 400.

**Found by.** The audit of e943d4d.

**Cause.** Each block kept 16 bytes for each neuron and assignment, and 8 for each weight that a drive had drawn.

**Fix.** An assignment's values are drawn when its time comes, and take no memory. The weights of the drives that are on together are counted.

**Test.** `the_footprint_counts_the_drawn_weights_of_the_drives_that_are_on_together` in `crates/engine/tests/engine/extremes.rs`, and
`test_assignments_take_no_memory_for_each_neuron` in `tests/package/test_changes.py`.

**Cost.** None in bits.
