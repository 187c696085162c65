# A stop whose store was away could take 50 ms more than its 25 s

**How it showed.** `a_stop_takes_at_most_25_s_even_if_the_store_never_answers` failed after a change of the launch, which had only shifted the machines' clocks. It then failed with half of all other seeds too.

**Found by.** That test.

**Cause.** A machine looked at its deadline only in its rounds, which are up to 250 ms apart. The grace of 24.5 s, such a wait and the 300 ms for leaving add up to 25.05 s.

**Fix.** A round is due at the deadline.

**Test.** The same, unchanged. Our first guess was that the test was wrong, since the ranks took steps after the signal. But steps earn no time in the first half of a grace.

**Cost.** None.
