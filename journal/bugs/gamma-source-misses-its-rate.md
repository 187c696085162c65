# An irregular gamma source had the wrong rate at its start and after a change

**How it showed.** With the order 0.1 it began at 52 Hz for 100, and had 58 Hz for 10 in the step after a change.

**Found by.** The audit of e943d4d.

**Cause.** Such a process often has several spikes within a step. The source fired one, and owed the others to later steps. It began without that
debt, and paid it off at the old rate after a change.

**Fix.** It fires all of them in their step, up to 64, as a `spike_source` does. So it is the gamma process itself, rounded up to the grid, and has
its rate in each step. Merging the spikes of a step and speeding the clock up would also keep the rate, but not the intervals' distribution.

**Test.** `an_irregular_gamma_source_has_its_rate_in_its_first_step_and_just_after_a_change` in `crates/engine/tests/engine/by_neuron.rs`.

**Cost.** Numerics version 6. The docs used to say that this source fires at most once in a step, which cannot hold together with its rate and its
intervals. Its targets' sums count in steps that are up to 64 times coarser, so the weights onto them may differ in their last digits, also when those
of an older run are listed.
