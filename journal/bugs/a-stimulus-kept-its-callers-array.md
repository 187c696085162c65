# `set` on a stimulus also changed what was not named

**How it showed.** A script filled one array with each pattern in turn. `cues[0].set(start=0)` then stimulated the cells of the last pattern.

**Found by.** An independent test that carried out an ordinary study.

**Cause.** `Stimulation` kept the caller's `Current` or `Poisson`, and spelt all of it again at each `set`.

**Fix.** It keeps a copy.

**Test.** `test_a_stimulus_keeps_the_numbers_that_its_arrays_had` in `tests/package/test_fixed_calls.py`.

**Cost.** One copy of the arrays at each `stimulate` and `set`, which already spell them as text.
