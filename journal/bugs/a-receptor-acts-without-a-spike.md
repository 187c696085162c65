# A receptor made a NaN in a neuron that got no spike

**How it showed.** With `v += weight/inputs`, a neuron with no inputs ended the run in its first step.

**Found by.** The audit of e943d4d.

**Cause.** A receptor that takes the sum of its weights was run in each step, also on the sum 0.

**Fix.** Its effect is dropped where the sum is 0, unless its factor is a finite constant and there is none anyway.

**Test.** `a_receptor_does_nothing_without_a_spike` in `crates/equations/tests/equations/language.rs`.

**Cost.** One more instruction for each variable that such a receptor changes.
