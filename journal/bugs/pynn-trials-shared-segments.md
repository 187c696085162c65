# Segment 1 of PyNN's trial 0 had the spikes of segment 0 of trial 1

**How it showed.** Two trials of a script with `reset()` had the very same noise in all segments but one.

**Found by.** The audit of e943d4d.

**Cause.** A segment's trial was the sum of the two numbers.

**Fix.** It is `100000 * trial + segment`. Results without a `trial` stay as they were.

**Test.** `test_no_two_segments_of_two_trials_have_the_same_noise` in `tests/pynn/test_repetitions.py`.

**Cost.** A script's `trial` must be below 42,949.
