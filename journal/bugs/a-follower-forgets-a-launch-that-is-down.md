# A follower ends with a shorter launch if the longer one is down (open)

**How it showed.** Two launches of different durations share a run, and the longer one is killed. The follower exits with 0 at the shorter one's end, and misses all that the longer one commits once it is started again. What it has printed is right.

**Found by.** A tester of the core.

**Cause.** A run has no end of its own. It is over when its last epoch is and no longer launch is alive, and `status` says `finished` then too.

**Fix.** None yet.

**Test.** `test_a_follower_waits_for_a_longer_launch_that_is_down`, an expected failure in `tests/known_issues`.

**Cost.** None.

**Tried in vain.** No code was written. A follower cannot wait for every longer launch that has died: a user who ends a long run and finishes it with a shorter duration leaves the same store as two launches that crash and of which the shorter
returns first, and the first one's followers must end (`clocks::a_follower_does_not_wait_for_a_dead_launch_whose_clock_was_ahead`). It could wait where the two have shared an epoch, if each epoch passed on the longest end for as long as one of its
launches lasts. But `status` would have to call such a run stopped, and there would have to be a way to give that end up, or its followers would wait for ever.
