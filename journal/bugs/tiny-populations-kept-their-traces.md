# Many tiny populations of equations took a third more memory

**How it showed.** 600 populations of two `hh_psc_alpha` took 165 MiB, where 3e61681d took 119.

**Found by.** A test of the plan's estimate of memory.

**Cause.** Each population kept the trace from which its [silent step](../silent-neurons.md) was compiled, for tuning it later. That first happens after 2 million steps of a neuron.

**Fix.** The trace is dropped, and made again when it is first needed. Those populations take 120 MiB.

**Test.** `a_tuned_loop_rejects_what_it_has_not_seen_and_is_dropped_if_that_goes_on` in `crates/equations/tests/equations/silent.rs` uses the second trace. No test measures the memory.

**Cost.** A population that is tuned is traced twice. The plan still counts the trace, since a long run gets it.

**Not built.** One trace for all populations with the same equations. Their parameters are folded into it, so few would share it.
