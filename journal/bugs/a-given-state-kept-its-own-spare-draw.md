# A `NumpyRNG` kept a spare normal draw apart from the `RandomState` that it was given

**How it showed.** After `rng.rng = state` and an odd number of normal draws, `state.seed(5)` did not begin the draws again.

**Found by.** An independent check of the fixes of the front ends.

**Cause.** [Our portable state](pynn-draws-depended-on-the-cpu.md) shared only the bit generator, which does not hold that draw.

**Fix.** It has no state of its own: all that it does not replace are the methods of the given one.

**Test.** `test_so_does_the_state_that_a_generator_was_given` in `tests/pynn/test_portable.py`.

**Cost.** None that was seen.
