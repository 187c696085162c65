# A short run took a lossy network for a quiet one

**How it showed.** One machine of three lost 15% of its datagrams. In two of six runs of a biological second the plan knew of no delays, and `plan --delays-from` then foretold 0.03 s for a run of about 1. No result was wrong.

**Found by.** An independent test of runs on many machines.

**Cause.** A ping counted as lost only after 50 ms without an answer. A short run on a quick network ended its measurement with the reports of the first 25 ms, so it could not see a loss at all.

**Fix.** A ping also counts as lost once a later one on its link has been answered, as in TCP. If it is only late, the next report corrects that. And a network counts as quiet only once each machine has had a part in 88 pings,
or after 0.5 s. The first rule alone would still miss that machine in one launch of fifty, since 25 ms hold only two dozen of its pings.

**Test.** `a_short_run_notices_lost_datagrams_on_a_quick_network` in `crates/epoch/tests/simulation/launching.rs`.

**Cost.** A quiet network is measured for 75 ms and not 50, or for about 0.2 s between two machines. A machine that loses 1% of its datagrams can still pass in a short run.
