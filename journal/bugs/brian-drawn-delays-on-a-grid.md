# Drawn delays kept the grid of the `dt` at which they were first read

**How it showed.** After a change to a finer `dt` there were 3 different delays, for Brian's 21.

**Found by.** An independent test of the Brian device.

**Cause.** The ranks draw whole steps, and those went into Brian's array.

**Fix.** Each delay is drawn again among the values that round to its step. So the array has Brian's distribution, and still agrees with the ranks.

**Test.** `test_drawn_delays_are_not_held_to_a_step` in `tests/brian/test_rules.py`.

**Cost.** None.
