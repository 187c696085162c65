# Moves cost more than they saved

**Found by** timing the long and the large target on 32 real machines.

**How it showed.** Most calm runs of the long target moved neurons a third of the way through, stood still for 1 to 2.7 s, and were no quicker afterwards. In the large target a move stood still for 22 s.

**Cause.** A move had to repay itself, but at too low a price. That was the time to build, or a forecast without the handover itself, without indexing the synapses that stay, and with links that carry their full rate at any latency.
The steps that were left to repay it were counted from the end of the measured window, which the ranks had long passed. And a machine that had been on probation was relieved again without any backoff, so on a cluster of noisy hosts the backoff wore off.

**Fix.** All moves of dear neurons and all reliefs use the one forecast of a handover that recoveries use. No move among several machines counts as less than a second. The rest of the run begins where the ranks are.
The backoff holds for every machine, less what its own probation has grown by.

**Cost.** Short runs on several machines mend an uneven plan more rarely.

**Test.** `laggards::a_machine_stays_if_its_weights_would_take_too_long_to_travel_for_what_is_left_of_the_run` in `crates/plan`.
