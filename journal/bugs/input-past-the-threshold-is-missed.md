# With reset_within_step, input that passed the threshold did not fire the neuron

**How it showed.** A jump to 100 mV fired a step late, and one to just above the threshold never did.

**Found by.** The audit of e943d4d.

**Cause.** Only the substeps tested the threshold, and the input comes after them.

**Fix.** A neuron that has not fired in its substeps is tested once more, after the input and `update`. One that has fired in them cannot fire again
in that step.

**Test.** `input_that_passes_the_threshold_fires_the_neuron_in_its_step` in `crates/equations/tests/equations/language.rs`.

**Cost.** Numerics version 6 for such models. The `aeif` models keep their bits, and do one more test in each step.
