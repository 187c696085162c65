# A test stopped the wrong rank when process ids wrapped round

**How it showed.** `secret::a_rank_talks_to_whoever_has_the_secret_in_the_store` failed in one of four full runs under load, with "waited in vain for a frame from the rank".

**Found by.** The audit of e943d4d.

**Cause.** The fault was in the tests' own `Job::workers`, which ordered ranks by their start time and then by their pid. Start times are counted in ticks of 10 ms, so ranks often share
one, and the kernel begins again with low pids when it reaches `pid_max`. The test then stopped the first rank in place of the second, and waited for a frame from it. Two tests in `faults.rs` also rely
on that order: one kills a relay, and one expects `status` to name the rank that it stopped. The other users take any rank, or try each.

**Fix.** Within one tick, a pid that is more than half of `pid_max` below another counts as the later one. No test's limits or assertions have changed.

**Test.** `lab::processes_keep_their_order_when_pids_wrap_round`. The first test was also run in 17 new pid namespaces, with `ns_last_pid` from 4 to 20 below `pid_max`. It stalled in two of
them before the fix, and in none after it.

**Cost.** None.
