# Scaling left the slices of recorded weights as they were

**How it showed.** A smaller model was refused, and a larger one recorded a smaller share of its synapses.

**Found by.** The audit of e943d4d.

**Cause.** `Model::scaled` did not look at a projection's `record`.

**Fix.** Its `sources` and `targets` are scaled like any slice. A slice without a `stop` no longer gets one, since a union's record is for populations
of several sizes.

**Test.** `scaling_keeps_the_share_of_the_neurons_whose_weights_are_recorded` in `crates/model/tests/model/edits.rs`.

**Cost.** None.
