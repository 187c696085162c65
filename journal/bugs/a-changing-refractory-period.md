# A refractory period that changes gave other spikes than in Brian

**How it showed.** With the adapting period of Brian's manual, a neuron fired every 7.3 ms where Brian's fires every 5.3.

**Found by.** The audit of e943d4d.

**Cause.** The period was worked out once, at the spike. Brian compares it with the time since the spike in each step.

**Fix.** A period that reads the time, or a variable that changes between spikes, is now compared in each step (`Refractory::ForChanging`). Other
periods keep their programs. One that is only random is still drawn once for each spike, as Brian's manual says. Brian 2.9 itself draws it in each
step, so that `(1 + 2*rand())*ms` gives it intervals of 1.43 ms on average; from-brian.md names that difference.

**Test.** `a_refractory_period_that_changes_is_read_in_each_step` in `crates/equations/tests/equations/language.rs`, with the spikes of Brian 2.9.

**Cost.** Numerics version 6 for such models. None of the library's is one.
