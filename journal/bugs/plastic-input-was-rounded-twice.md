# Plastic input was rounded twice

**How it showed.** The random test of edits in place failed about once in 85 runs, with currents that differed in their last bits (`PROPTEST_RNG_SEED=32289767778746469`).

**Found by.** A soak of the random tests. A review saw the same path in the reads of a replay.

**Cause.** An engine rounded the plastic input that was on its way as it loaded it. If its sums were coarser and it then handed the state on without a step, the next engine got less than had been saved.

**Fix.** `PendingEvents` keeps the loaded weights that are no whole number of quanta as they are, and rounds them at its first step.

**What else we considered.** A change to the test's reference had been proposed, which would have left the replay wrong. Keeping the exact weight until its event is due would have changed the bits of runs with very short stages.

**Test.** `editing::a_network_that_takes_no_step_hands_the_state_on_as_it_got_it`. The seed above passes.

**Cost.** One look at an empty list in each step of each queue. No committed result changes.
