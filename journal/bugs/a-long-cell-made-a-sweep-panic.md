# A sweep over a value for each neuron panicked before it wrote its table

**How it showed.** All runs finished, and the command panicked at a cell of over 65,535 characters.

**Found by.** The audit of e943d4d.

**Cause.** Rust's formatting takes no greater width.

**Fix.** Columns are padded by hand, and the terminal shows only the start of a long cell.

**Test.** `a_value_for_each_neuron_can_be_swept_over_a_store` in `sweeps.rs`.

**Cost.** None.
