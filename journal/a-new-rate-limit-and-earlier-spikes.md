# A new rate limit still judges only the time from its launch

**Decision.** A launch that adds a `rate_limit` or changes `--window` goes on overlooking the earlier spikes of the stretch in which it begins. It is listed as an open bug, since a fix exists. No spike, sample or weight is wrong by it.

**The problem.** Three cells burst from 200 to 300 ms, in a run without a limit that ends at 350 ms. A second launch gives a limit and `--window 200`, and ends at 400 ms without an error.
With both options from the start, the run fails at 400 ms. [The history](verdicts-at-stretch-ends.md) has two earlier attempts.

To judge that stretch, the launch needs each population's spikes from its border on. `--window` can be any number of steps, so any step of the past may become such a border.

**The options.** None was built. The sizes are for each biological second, with steps of 0.1 ms. Those of counts are of Poisson numbers at the microcircuit's rates, a byte each and compressed with zlib.
For comparison, a commit of that model has 1.2 kB, and its recorded spikes at a scale of 0.05 have 28 kB.

| option | size | what it leaves |
|---|--:|---|
| counts for each step, in each commit | 33 kB for the microcircuit, 9 kB at a scale of 0.05, and 1 MB for 32 such areas | The log grows 7 to 27 times, for every run. Shares reach the leader in heartbeats, which hold up to 16 windows and are written every second |
| the same in the parts with spikes, for unrecorded populations only | as much, but outside the log | It is exact, and the one to build. It takes a new kind of section, which `verify`, repairs, forks and trimming have to know. A launch has to read up to a whole stretch of spikes while it opens the store, which once needed a cap. A trimmed run has neither |
| counts for each 500 ms, also without a limit | some tens of bytes for each population | It mends a new limit without `--window`, but not the case above |
| count from the first commit that ends within the stretch | none | The clock decides where commits end, and would then decide whether a run fails |
| charge the stretch with the whole commit, or with a share of it | none | Sound runs would fail, again by the clock |
| compute the steps again | none | The state from before the border is usually deleted |

**Why not now.** Only the second option is right in all cases. It changes what every run writes, and all that checks or mends a store, for a verdict on one stretch of a launch that has changed its own rules.
A network that still runs away is stopped in the next stretch. What is missed is a burst that was over before the limit was given. The third option would make that depend on whether `--window` is given, which is harder to explain than the present rule.

**Tests.** `test_a_new_limit_judges_the_whole_stretch_in_which_it_is_given` in `tests/known_issues/test_rate_limit.py` is an expected failure. `test_a_limit_judges_the_time_from_the_launch_that_gave_it` in `tests/package/test_runaways.py` holds the present rule.
